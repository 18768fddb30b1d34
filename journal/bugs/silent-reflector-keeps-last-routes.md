# A silent reflector kept a failed office's routes for 113 s, and packets never took its backup line

Bug RA1. Fixed. Effect: routing.

**Found by** an independent tester.

**How it showed.** One of two reflectors fell silent. Within its hold time, the other withdrew the last routes of an RD. The borders kept the dead reflector's copies of those.

**Cause.** A living reflector outvoted a lost one only in the RDs in which it had a route at that moment. One that it had just emptied looked like one that it never carried.

**Fix.** A table already keeps a source's kind after its last route has gone, until the place is needed. So it shows that a reflector has withdrawn its routes itself, and that counts as carrying the RD. Routes that went with the reflector's session do not count.

**Considered.** The time of each such withdrawal, which needs new state with a cap. The table's list of senders, which also has a reflector that has restarted and not yet heard that PE.

**Cost.** The table does not say when. A PE that one reflector withdrew long ago, and whose only other reflector is then lost, now loses its routes at once, and not after that one's restart time.

**Test.** `Losses.NorThoseOfItsLastRoutesOfAnRd` in `tests/border/losses_test.cc`, and `OneClient.AReflectorOutvotesALostOneInAnRdThatItHasWithdrawnButNotInOneThatWentWithItsSession` in `rib_test.cc`.
