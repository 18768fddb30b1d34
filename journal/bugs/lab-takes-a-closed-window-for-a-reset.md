# Behind borders, the lab took a slow sandbox's closed window for a reset

Bug G515. Fixed. Effect: tests.

**Found by** `slow-hosts-under-churn.yaml` with `--backbone borders`, seed 28177.

**How it showed.** Two resets of a large customer, each for a border that had sent it nothing new for a hold time. Neither end had given up the session.

**Cause.** The sandbox was far behind with its reading. That its window was closed is inferred: both borders fell silent toward it, and toward no other, within 0.3 s.
A hold timer does not expire while there are messages to read. With direct peering the same closed window is no reset, as long as the sandbox sends its KEEPALIVEs.

**Fix.** A border's silence is counted from the sandbox's last segment with a closed window. The sandbox's own silence is counted as before, even behind a border's closed window. The evidence now says which end was silent.

**Test.** `tests/lab/client_watch_test.cc`: `ABorderMayBeSilentOnlyWhileTheSandboxsWindowIsClosed` and `ABordersClosedWindowExcusesNoSilence`.

**Cost.** The lab excuses this with borders, as it always has without. A sandbox that never reads again ends with wrong routes.
