# A dead site's routes stay for about 150 s, if the living site's hosts restart meanwhile

Bug QJ1. Open. Effect: routing.

**Found by** an independent tester.

**How it shows.** A customer's router keeps the dead route until 75 s after the second fault: 145 to 153 s in all, against the promised 120. A lost reflector's routes fare alike, and by reading can stay for 190 s.

**Trigger.** A joined site dies for good. 45 to 85 s later, while border B still keeps its routes, all hosts of the living site restart.

**Cause,** as read. Only the borders' memory has the age of a lost outside peer's routes. `Restart::Restart()` in `border/restart.cc` moves the fault back for lost clients, but not for peers outside.
So no `dead_routes` notice goes out, and the replacement's End-of-RIB waits for the borders, which wait for the dead peer.

**Until it is fixed.** Do not restart all hosts at once within two minutes of losing a joined site or a reflector. Nothing helps if they fail then.

**Test.** `tests/interop/test_dead_sites_routes_outlast_a_restart.py`.
