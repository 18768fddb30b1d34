# An answer to a forged source reaches a stranger behind another ASBR

Bug ST2. Open. Effect: isolation.

**Found by** the same test as [ST1](bug-site-passes-an-asbrs-packets-on.md).

**How it shows.** A service is in two VPNs, each behind an ASBR that has only that VPN's target. One VPN pings the sandbox, or lets a packet expire, from an address of the other. The answer carries its payload into the other VPN.

**Cause.** An answer to an ASBR's packet takes the best route by any ASBR, as if all led to the same VPNs.

**Until it is fixed.** Have the core's PEs check their customers' source addresses.

**Test.** `test_no_answer_goes_to_a_stranger_behind_another_asbr` in `tests/interop/test_asbr_isolation.py`.
