# An answer to a forged source reaches a stranger behind another ASBR

Bug SG2. Fixed. Effect: isolation.

**Found by** the same test as [SG1](site-passes-an-asbrs-packets-on.md).

**How it showed.** A service is in two VPNs, each behind an ASBR that has only that VPN's target. One VPN pings the sandbox, or lets a packet expire, from an address of the other. The answer carries its payload into the other VPN.

**Cause.** An answer to an ASBR's packet takes the best route by any ASBR, as if all led to the same VPNs.

**Fix.** It goes by the ASBR that sent the packet, or by another only if the customer has one target each way and no partners.

**What is left.** Where one ASBR has both VPNs, the answer follows the forged source, whether they import [the same target](forged-source-behind-one-asbr.md) or [one each](one-label-for-several-vpns.md).

**Test.** `test_no_answer_goes_to_a_stranger_behind_another_asbr` in `tests/interop/test_asbr_isolation.py`.
