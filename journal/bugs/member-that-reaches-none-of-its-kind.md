# A gate that reaches no other I/O node, or an owner that reaches no other host, keeps its customer unprotected

Bug P10. Open. Effect: outage.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** In the simulator, with two or more links cut for good. The customer is served and loses nothing, and the status says that it is
unprotected. The other nodes reach each other, and could protect it if it were on them.

**Cause.** A handover crosses the link between the old and the new holder of the seat, and no such link is left.

**Tried.** The planner now finds every way round that a handover allows: by a drained standby, or by moving a host or the gate
([B11](cut-links-are-forgotten.md)). Here there is none. An owner's sessions exist only on it, and hosts exchange state only over their own links, so
to replace it would reset them. A gate could not pass on the frames that it holds or that switches still send it, nor say that it has left. Either would
turn a customer that is well into one that is harmed, to guard against a fault that has not come. To relay handovers through a third node would be a new protocol, and was not built.

**Test.** Expected to fail: `tests/sim/link_trials_test.cc`: `LonelyMember.IsReplacedByNodesThatReachEachOther`. The control is `GoesOnServingAndIsNotCalledProtected`.

**Cost.** None known.

**Until it is fixed.** If a customer stays unprotected because its gate or owner reaches no other node of its kind, mend one of those links. If that cannot be done,
switch that node off at a quiet time: the others take over, with new sessions if it was the owner.
