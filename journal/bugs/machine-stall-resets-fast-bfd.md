# A session with fast BFD is reset when the machine that a site shares with its router stalls

Bug G617. Open. Effect: overload.

**Found by** an independent check of the promises, PR74.

**How it showed.** The check said that a customer lost only its shadow, at 209 s, and that its session with BFD at 100 ms was reset. But the customer had a new shadow at 210.5 s, and the reset came at 253.8 s. The check counts every reset until it finds the site well, which was at 292 s.

**Cause.** The router signalled BFD Down just as three of the four cores stalled, for 0.25 s, 0.34 s and 0.51 s. Nothing ties that to the shadow's loss. It is not known which processes stood still: this may be [PF4](common-stall-resets-bfd-sessions.md), or the router's own stall and no fault of Perch. Why the site was not found well for 80 s is not traced; cores stalled often in that time.

**Until it is fixed.** Give BFD a detection time that is longer than the machine's stalls.

**Test.** `tests/interop/test_machine_stall_resets_bfd.py` stops forwarders and router together for 1.5 s. It models the stall, and does not replay the run. No fix has been tried.
