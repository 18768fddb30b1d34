# GoBGP sends every VPN's withdrawals to every sandbox

Bug R31. Open. Effect: routing.

**Found by** a tester.

**How it showed.** On the config that Perch prints since [R27](gobgp-keeps-a-route-that-lost-its-target.md), a sandbox of another VPN got 2,000 UPDATEs for 2,000 withdrawn routes. With 500 customers on two cores, 12,000 withdrawn routes stayed for 131 s, and once for over 220 s; with `rtc` it had been 42 s.

**Cause.** GoBGP 3.10 applies no export policy to a withdrawal. Only route target constraint filters those.

**Tried.** With `rtc` on, which was the config before, a route that loses a target is never withdrawn at all, and a stranger's packets arrive for good. That is worse. GoBGP has no third way to filter for a client of a reflector.

**Test.** Expected to fail: `tests/interop/test_reflectors.py`: `test_gobgp_sends_no_withdrawal_to_another_vpn`.

**Cost.** None.

**Until it is fixed.** With more than a hundred customers, use BIRD or FRR as the reflector.
