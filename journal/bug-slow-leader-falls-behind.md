# A slow leader falls behind without limit

Bug L2. Open.

**How it showed.** In `scenarios/slow-leader.yaml` no move was made for 135 s, the patch gave up, and config took 136 s. Nothing was lost or
reset.

**Cause.** Not traced. The leader seems to work through a queue of old reports.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/scenarios/test_known_bugs.py`: `slow-controllers`.

**Until it is fixed.** Give each controller a core of its own.
