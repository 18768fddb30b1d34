# A site that is short of CPU fails over and repairs without end

Bug L8. Open.

**How it showed.** `scenarios/fleet-on-one-machine.yaml` never settled: 171,817 failovers and 46,253 repairs with no fault. One of its sites
on one core fails over likewise.

**Cause.** A busy node is taken for a dead one, and each failover adds load.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/scenarios/test_known_bugs.py`: `test_a_site_that_is_only_short_of_cpu_fails_nothing_over`.

**Until it is fixed.** Give each node a core of its own.
