# A rollback or a lapsed trial gave one prefix to two partners of a service

Bug QI2. Fixed. Effect: isolation.

**Found by** an independent tester.

**How it showed.** A service dropped one partner's prefix, and the site's shared list then gave it to another. `perch rollback --customer`, or the lapse of the first change, brought the old term back. All 40 packets for the second partner went to the first, and the service counted as "open" from then on.

**Cause.** `check_services()` excused every rollback, and a trial's way back was rehearsed as a rollback.

**Fix.** [The config is judged, and not the edit](../judging-the-config.md). The rollback is refused, and during a trial the change of the list is.

**Cost.** Such a rollback needs the list to be changed back first.

**Test.** `GoingBack` and `RandomEdits` in `tests/controller/whole_config_test.cc`.
