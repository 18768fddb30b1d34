# A forged source is answered into another VPN that imports the same target behind one ASBR

Bug AB4. Limit. Effect: isolation.

**Found by** an independent test of [the fix for two ASBRs](answer-goes-by-another-asbr.md).

**How it shows.** A service exports one target, which two VPNs in the core import. One pings it from an address of the other. The answer, with the sender's payload, goes to the other.

**Why no design can help it.** Both VPNs import the same routes, whatever RDs and labels the service gives them, so both send under the same label, by the same ASBR. The forged frame is byte for byte one that the other VPN could have sent.
Perch must treat the two alike. If it delivers that VPN's packets to the service's hosts, and their answers back, it does so for the forged one. If it does not, that VPN has no service.

A sandbox could keep its own answers back, as it does for a one-way PE. That would end ping, traceroute and path MTU discovery for every such service, and each of its hosts would still answer.

The same holds for two VPNs on one PE of another vendor. With [a target for each VPN](one-label-for-several-vpns.md) the frames could be made to differ.

**Test.** Expected to fail: `test_no_answer_goes_to_another_vpn_that_imports_the_same_target_behind_one_asbr` in `tests/interop/test_asbr_isolation.py`.

**What to do.** Have the core's PEs check their customers' source addresses (RFC 2827).
