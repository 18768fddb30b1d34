# A forged source is answered into another VPN behind the same ASBR, though each has a target of its own

Bug AB5. Open. Effect: isolation.

**Found by** an independent test of [the fix for two ASBRs](answer-goes-by-another-asbr.md).

**How it shows.** A service exports a target to each of two VPNs in the core. One pings it from an address of the other. The answer, with the sender's payload, goes to the other.

**Cause.** A sandbox has one label, so nothing shows which VPN a frame is from. With one target for both, [that is a limit](forged-source-behind-one-asbr.md).

**Considered, not tried.** An RD and a label for each export target, and a check of each packet's source against the routes of that target. That would fix it, at a copy of every route for each target, and a second lookup for each packet.
Sending no ICMP to an ASBR that has several of the customer's VPNs, which ends path MTU discovery and leaves the answers of the service's hosts.

**Until it is fixed.** Have the core's PEs check their customers' source addresses, or give the service a customer for each VPN.

**Test.** `test_nor_to_one_that_has_a_target_of_its_own` in `tests/interop/test_asbr_isolation.py`.
