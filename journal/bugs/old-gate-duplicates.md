# An old gate duplicated a second of traffic behind a switch that floods

Bug O17. Fixed. Effect: drain.

**Found by** a review from outside, at d166386.

**How it showed.** With the path between the gates cut from 0.5 to 5.5 s after a move, 944 packets came twice.

**Cause.** The old gate holds its copies while the path is down, and the new one stopped counting direct copies after 3 s.

**Fix.** Behind a switch that floods, the new gate counts them for as long as the old one may relay.

**Test.** `tests/sim/flooded_relay_test.cc`: `FloodedRelay.MakesNoDuplicateWhenThePathBetweenTheGatesComesBack`.

**Cost.** Such a customer's frames are hashed for 13 s after a move.
