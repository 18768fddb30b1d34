# Overloaded I/O nodes reset sessions, drop light customers' packets and fail over, and the status can say "healthy"

Bug L1, Q11, M21. Open.

**How it showed.** In `scenarios/overloaded-gates.yaml`: 86 resets, 1,081 failovers, and 27% of the light customers' packets lost.

**Cause.** All customers and all control traffic share one socket, a busy gate is taken for a dead one, and the status knows nothing of
overflows.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/scenarios/test_known_bugs.py`: `overload-is-not-healthy`, `flood-at-slow-gates`.

**Until it is fixed.** Keep I/O nodes well below their rate, police at the switches, and alert on their dropped datagrams.
