# A customer that changes VPN and circuit in one revision gets the former VPN's packets from a PE that serves both

Bug QI7. Open. Effect: isolation.

**Found by** an independent tester.

**How it shows.** The former VPN's packets come out on the new circuit until the withdrawal has reached that PE: about 870 with the reflector paused for 5 s, 80 to 92 with 100,000 routes, and at times a few with one route.

**Trigger.** One revision gives a customer another target, circuit and router, and no other `tenant`. Both VPNs have offices on the same PE of another vendor. By reading, an ASBR with both targets is the same.

**Cause,** as read. Old packets are stopped only by revoking their PE (`revoke_former_pes()` in `routing/revision.cc`). This one stays known by the new target, the label stays the same, and `end_revision()` lights the circuit without waiting for any peer.

**Until it is fixed.** When a customer passes to another party, give it another `tenant`. That gives it another label, and nothing arrives.

**Test.** `tests/interop/test_pe_of_both_vpns_sends_to_the_buyer.py`. The case with one route shows it only by chance.
