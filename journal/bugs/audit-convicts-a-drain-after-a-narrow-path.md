# A drain stayed blocked for seconds after a narrow path had been mended

Bug G615. Fixed. Effect: drain.

**Found by** the audit's tour `around`, seed 1, and again by `scripts/audit --tour narrow_uplink --no-lab`.

**How it showed.** `drain_failed`, "with no fault". One of three I/O nodes had a narrow path. The drain of another began under a second before
that path was mended, and gave up 4.2 s after, or 4.4 s in the second run: "no other I/O node can be its standby". The audit allows 3 s.

**Cause.** A node measured a path again after `ProbeShare::padded_gap()`, which is 2 s for each I/O node, as routers police long probes. Until then it is no standby.

**Fix.** A probe that is too long for its path never reaches the router, and so costs it nothing. A node that knows a limit sends that one alone every second, and the pair as seldom as before.
It was first taken for the checker's error. But allowing for the gap would have excused 54 s with 27 I/O nodes.

**Test.** `NarrowGate.IsFoundWideWithin3sOfItsMending`. `tests/audit/test_excuses.py` keeps the checker at 3 s.

**Cost.** One long probe a second on a narrow path.
