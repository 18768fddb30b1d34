# A slow shadow holds up routing for 25 s

Bug O13. Open.

**How it showed.** The documents allow 2 s.

**Cause.** The bound is on the age of the oldest batch that is not replayed, which the brake itself keeps low, so it never lets go.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/scenarios/test_known_bugs.py`: `slow-shadow`.

**Until it is fixed.** Drain a host that is short of CPU.
