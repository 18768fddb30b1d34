# The page did not say that counts may lack packets

Bug QW5. Fixed. Effect: status.

**Found by** an independent tester, in a browser, at 2e35e728.

**How it showed.** After a gate was killed, only `perch show circuits` warned.

**Cause.** The page did not read `gap_time_ms`.

**Fix.** It prints the same warning.

**Test.** `tests/web/test_page_misleads.py`, `test_counts_that_may_lack_packets_say_so`.

**Cost.** None.
