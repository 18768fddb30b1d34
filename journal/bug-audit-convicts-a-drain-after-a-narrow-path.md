# The audit convicts a drain that is blocked until a mended path has been measured again

Bug G615. Open. Effect: tests.

**Found by** the audit's tour `around`, seed 1, and again by `scripts/audit --tour narrow_uplink --no-lab`.

**How it showed.** `drain_failed`, "with no fault". One of three I/O nodes had a narrow path. The drain of another began under a second before
that path was mended, and gave up 4.2 s after, or 4.4 s in the second run: "no other I/O node can be its standby". The node found its path wide
4.3 and 5.6 s after the mending. In the tour, the next drain finished in 2 s.

**Cause.** A node measures a path again after `ProbeShare::padded_gap()`, which is 2 s for each I/O node, so 6 s here. Until then it is no
standby. `perch drain` gives up once it has been blocked for 5 s, and rightly says that the node is not safe to switch off. But
`is_blocked_for_cause()` in `tests/audit/checker/operations.py` excuses that only if the drain ends within 3 s of the mending.

**Tried.** Nothing yet. The checker could allow the time that measuring takes, as it does after a lossy path. Or a node could probe
a narrow path more often, at the cost of more padded probes for routers to police.

**Test.** Expected to fail: `tests/audit/test_excuses.py`: `test_a_drain_may_find_no_standby_until_a_mended_path_has_been_measured_again`.

**Until it is fixed.** After mending a narrow path, wait until `perch status` no longer shows `path_mtu`, and repeat the drain. In an audit, compare such a `drain_failed` with the time of `mtu=enough` in the narrowed node's log.
