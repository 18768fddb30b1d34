# The gate accepted tunnels from a border's address

Bug GD3. Fixed. Effect: isolation.

**Found by** an independent test of the guards, GD3.

**How it showed.** 20 of 20 tunnelled packets from the borders' addresses entered a VPN that knew no PE. With `forwarding: host` none did.

**Cause.** The gate counted the borders among the reflectors, and the sandbox did not. The test that compares the two had no borders.

**Fix.** The gate uses `site.reflectors` alone.

**Test.** The comparison in `tests/fib`, whose site now has borders, and `tests/interop/test_borders_are_known_pes.py`.

**Cost.** None.
