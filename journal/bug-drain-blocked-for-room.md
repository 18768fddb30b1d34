# A drain that should fit is blocked, and only drains make room

Bug L5, M20. Open.

**How it showed.** In `scenarios/nearly-full.yaml` with seed 552901 the first drain is blocked for want of 27 MB. A new customer or a lost
shadow waits for room for ever.

**Cause.** Not traced. Whether any arrangement fits is not yet known.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/scenarios/test_known_bugs.py`: `nearly-full`.

**Until it is fixed.** Keep more than one host's worth of memory spare.
