# An old gate duplicates a second of traffic behind a switch that floods

Bug O17. Open.

**How it showed.** With the path between the gates cut from 0.5 to 5.5 s after a move, 944 packets came twice.

**Cause.** The old gate holds its copies while the path is down, and the new one stops counting direct copies after 3 s.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/sim/flooded_relay_test.cc`: `FloodedRelay.MakesNoDuplicateWhenThePathBetweenTheGatesComesBack`.

**Until it is fixed.** Have switches learn, as the assumptions ask.
