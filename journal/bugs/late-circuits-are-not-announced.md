# Beside customers with many switches, a customer's later circuits never heard of its new gate

Bug B51. Fixed. Effect: routing.

**Found by** a tester.

**How it showed.** A customer with 600 circuits of 5 switches changed its gate together with 4 that each had 40 circuits of 250 switches and 4 addresses.
After a drain or a crash, a quiet host on a late circuit was cut off for about 40 s, until it asked for its gateway by broadcast.

**Cause.** [B47's fix](many-announcements-stall-the-gate.md). Its turns went by frames, so this customer got 5 copies for each 1,000 of the others, and its later frames expired.
The last repeat then began with the first circuits again, and the same frames expired once more.

**Fix.** The customers that wait get equal shares of the copies. A circuit whose frame has expired keeps its place for the next one (`io/datapath/broadcasts.h`). The frame itself is still dropped, and each is fenced as before.

**Test.** `tests/io/broadcasts_test.cc`: `CustomersTakeTurnsByCopies`, `TheLastRepeatGoesFirstToTheCircuitsThatMissedTheOthers`.
In one run each of the drain and the crash that showed it, the late host was not cut off.

**Cost.** A customer with wide circuits no longer gets ahead of one with narrow ones. A gate keeps a place for each circuit whose last frame expired.
There is still a size at which the announcements end before every circuit has had its turn ([B52](announcements-run-out.md)).
