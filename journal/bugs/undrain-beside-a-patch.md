# An undrain by hand put customers on a host that a patch was about to restart

Bug A41. Fixed. Effect: drain.

**Found by** a tester.

**How it showed.** While a patch's command for a host was running, somebody drained, undrained and refilled that host.
It was restarted with owners and shadows on it, and the patch ended well.

**Cause.** An undrain removed any mark, and the patch did not look again once its drain was done.

**Fix.** The leader refuses an undrain by hand from the announcement of a node's command until the patch has undrained
the node, or its claim has ended. A restart does not end that, as it may be somebody else's work. The patch looks at the
drain once more after the announcement.

**Test.** `tests/controller/late_request_test.cc`: `KeepsANodeDrainedFromItsCommandUntilThePatchIsThroughWithIt`.

**Cost.** `perch undrain` can be refused, and must then be repeated later.
