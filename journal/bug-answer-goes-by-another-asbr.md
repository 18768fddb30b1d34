# An answer to a forged source reaches a stranger behind another ASBR

Bug SG2. Fixed. Effect: isolation.

**Found by** the same test as [SG1](bug-site-passes-an-asbrs-packets-on.md).

**How it showed.** A service is in two VPNs, each behind an ASBR that has only that VPN's target. One VPN pings the sandbox, or lets a packet expire, from an address of the other. The answer carries its payload into the other VPN.

**Cause.** An answer to an ASBR's packet takes the best route by any ASBR, as if all led to the same VPNs.

**Fix.** It goes by the ASBR that sent the packet, or by another only if the customer has one target each way and no partners.

**What is left.** Where one ASBR has both VPNs, nothing shows which a frame is from, and the answer follows the forged source. So would that of any host of the service. Only the core's PEs can check their customers' sources.

**Test.** `test_no_answer_goes_to_a_stranger_behind_another_asbr` in `tests/interop/test_asbr_isolation.py`.
