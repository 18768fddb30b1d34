# The drain of a move's target did not name BFD as what blocked it

Bug P14. Fixed. Effect: status.

**Found by** a developer, with random seeds of the simulator.

**How it showed.** `perch-sim 20642 --ordeal hard_drains`. BFD at 2 x 20 ms ended most handovers. The drain of a host that was only the target of a
move was blocked with "its next term does not start", which is true but does not say why.

**Cause.** The drain waited for terms that kept the customer on its old members. [The mend for P9](bfd-blocks-a-drain-unsaid.md) names BFD only for a node that has a
seat in the running term, and only after a move has failed. This node had no seat, and those terms moved nobody.

**Fix.** If the next term is overdue and the gate reports that BFD ended its latest handover, the reason says so (`controller/planning/drains.cc`).

**Test.** `tests/sim/bfd_blocked_drain_test.cc`: `BfdBlockedDrain.OfAFormerTargetNamesBfd`.

**Cost.** None known.
