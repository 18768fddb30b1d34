# The drain of a move's target does not name BFD as what blocks it

Bug P14. Open.

**How it showed.** `perch-sim 20642 --ordeal hard_drains`. BFD at 2 x 20 ms ended every handover. The drain of a host that was only the target of a
move was blocked with "its next term does not start", which is true but does not say why.

**Cause.** Not traced. By reading, [the mend for P9](bug-bfd-blocks-a-drain-unsaid.md) names BFD only for a node that has a seat in the running term.

**Tried.** Nothing yet. It could name BFD for any node that a listed term keeps.

**Test.** Expected to fail: `tests/sim/bfd_blocked_drain_test.cc`: `BfdBlockedDrain.OfAFormerTargetNamesBfd`.

**Cost.** None known.

**Until it is fixed.** If a drain is blocked because a customer's next term does not start, look in `perch events` for handovers that its BFD has ended.
