# A term that starts late is replaced by an identical one as it starts

Bug H7. Fixed. Effect: outage.

**Found by** a developer, with random seeds of the simulator.

**How it showed.** In `perch-sim 20642 --ordeal hard_drains`, a term started after several had not, and the leader superseded it within a millisecond. That cost another
handover, and prolonged a drain.

**Cause.** The leader's patience doubles with each earlier term that it lists. The owner's report that it serves takes those off the list. If the gate's report was behind
the owner's, the new term was suddenly overdue.

**Fix.** The wait begins anew when that list is emptied.

**Test.** `tests/controller/overload_test.cc`: `ATermThatStartsLateIsNotReplacedAsItStarts`.

**Cost.** None known.
