# Packets that waited for ARP through a gate's move were delivered again, if the owner and then the new gate failed

Bug PD2. Fixed. Effect: routing.

**Found by** an independent test under load, PD2.

**How it showed.** Ten packets were sent, and twenty delivered. It took a move and two faults within 3 s.

**Cause.** The old gate keeps its copies of waiting packets. On its return it dropped them only if its first owner had the first epoch of a term, which a promoted shadow has not.

**Fix.** A new gate drops the copies that are from any earlier term.

**Test.** `GrantedPacket.IsNotSentAgainByAFormerGateThatTakesOverWithThePromotedShadow` in the simulator, and `tests/interop/test_waiting_packet_leaves_once.py`.

**Cost.** None.
