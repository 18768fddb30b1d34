# On slow hosts routing takes a minute, and packets follow withdrawn routes

Bug L7. Open.

**How it showed.** With every host short of CPU and one crash, a few packets left by routes that had been withdrawn seconds before, at
another exit of their own customer. The lab calls that a second owner.

**Cause.** Not traced. It is not yet known whether Perch or the lab is wrong.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/scenarios/test_known_bugs.py`: `slow-hosts`.

**Until it is fixed.** Give each host a core of its own.
