# A silent reflector keeps a failed office's routes for 113 s, and packets never take its backup line

Bug RA1. Open. Effect: routing.

**Found by** an independent tester.

**How it shows.** One of two reflectors falls silent. Within its hold time, the other withdraws the last routes of an RD. The borders keep the dead reflector's copies of those.

**Cause.** A living reflector outvotes a lost one only in the RDs in which it has a route at that moment. One that it has just emptied looks like one that it never carried.

**Tried.** To count a source that the reflector has emptied, which a table keeps until the place is needed. That does not say when, so it [dropped live routes](lost-reflector-takes-live-routes.md), and was undone.
The table's list of senders has the same fault.

**Left to try.** Count a withdrawal only if it came after the lost reflector was last heard. That needs a time for each table and reflector, and one in the walk, in the state that release 0.3.0 reads too.

**Until it is fixed.** Bring the silent reflector back. Otherwise its routes go by themselves within 115 s.

**Test.** `Losses.NorThoseOfItsLastRoutesOfAnRd` in `tests/border/losses_test.cc`.
