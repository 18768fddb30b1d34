# On hosts that are very short of CPU, one crash can reset sessions

Bug I2. Open.

**How it showed.** In `tests/scenarios/files/slow-hosts.yaml` every host runs 5% of the time under heavy churn, and one is killed. In four runs of six,
2 to 10 of its 10 customers restarted their sessions on their shadows.

**Cause.** Not traced in full. A shadow that restarts the sessions lacks something that the gate let out. An owner releases segments that its
shadow has not acknowledged in 250 ms, and a round of such a host can take longer. The customer is then unprotected, and promise 4 allows the restart.

**Tried.** No fix has been tried yet. To wait longer for the shadow would hold up routing instead, which is [O13](bug-slow-shadow-holds-routing.md).

**Test.** Expected to fail: `tests/scenarios/test_known_bugs.py`: `slow-hosts`.

**Until it is fixed.** Give each host a core of its own.
