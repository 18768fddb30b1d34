# The status called a stopped patch running, and advised an undrain that was refused

Bug QW1. Fixed. Effect: status.

**Found by** an independent tester, in a browser, at 2e35e728.

**How it showed.** After a patch had failed, the status had both "patching by admin" and "a patch has stopped ... or undrain". The undrain was refused, still 70 s later.

**Cause.** The patch keeps its claim while its command may yet restart a node. The status took the claim for work, and its advice did not look at it.

**Fix.** A claim that has not been renewed is shown as stopped. The advice is to resume, or to see the node restarted, until an undrain would be accepted.

**Test.** `tests/controller/listings_test.cc`, `AdvisesToUndrainWhatAPatchHasLeftOnlyOnceThatWorks`; `tests/web/test_page_misleads.py`, `test_a_patch_that_has_fallen_silent_is_not_said_to_be_patching`.

**Cost.** None.
