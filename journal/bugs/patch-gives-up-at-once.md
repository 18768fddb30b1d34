# `perch patch` stopped with nothing wrong, because the I/O node before had not yet tested its paths

Bug B10. Fixed. Effect: drain.

**Found by** the audit.

**How it showed.** In `scripts/audit --tour patch`, with three I/O nodes. 0.1 s after io-0 was back, the dry run for io-1 said "no other
I/O node can be its standby", and the patch gave up.

**Cause.** A node is no standby until its paths have passed their test. A drain is given 5 s to stop being blocked, but the dry run before it was
asked only once.

**Fix.** The dry run gets the same 5 s.

**Test.** `tests/interop/test_patch_safety.py`: `test_a_patch_waits_for_a_drain_that_is_blocked_only_for_a_moment`

**Cost.** A patch that cannot go on says so 5 s later.
