# BMP kept the routes of an import target that had been removed

Bug B43. Fixed. Effect: status.

**Found by** a tester.

**How it showed.** An import target was taken off a customer while the reflector still passed it. The table dropped its routes, but the collector kept them, and `perch show bmp` said `in_step`.

**Cause.** The collector hears of routes as they arrive. These were discarded later, by the table's own walk.

**Fix.** When a target goes, the collector is sent Peer Down and Peer Up for each reflector, and then the routes that the table keeps.

**Test.** `tests/bgp/monitor_test.cc`: `ForgetsTheRoutesOfATargetThatIsNoLongerImported`.

**Cost.** The collector is sent the backbone's routes again. An earlier build that replays such a change diverges, and copies afresh.
