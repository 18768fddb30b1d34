# The test of a patch behind an ASBR failed when the emulated ASBR stalled

Bug CF1. Fixed. Effect: tests.

**Found by** CI, once, in `test_a_patch_of_every_role_tells_the_asbr_nothing_and_loses_nothing`. The patch stopped at a reset of both borders' sessions.

**Cause.** One thread emulates the whole ASBR, its BFD at 3 x 300 ms included, and it shared its cores with the site. With three such tests on two busy cores it ran for 8.5 s of 53, and waited for a core for 39 to 44.
Stopping it for one second gives CI's report word for word, and the ASBR then also loses its own office, whose sessions do not touch Perch.
What stalled it in CI is not known, as that run's files were not kept. The three crowded tests all passed here.

**Fix.** The emulator has a core of its own. If the far office's sessions are reset, the test now says that the ASBR has stalled, and still fails.

**Test.** The same one, unchanged in what it asks.
