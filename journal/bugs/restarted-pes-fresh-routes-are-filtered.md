# A PE's fresh routes are filtered 112 s after its restart, if the borders have restarted since

Bug DL2. Fixed. Effect: routing.

**Found by** drawn faults in two joined sites, in virtual time.

**How it showed.** While restarted borders waited for an absent client, a sandbox filtered all routes of a living PE.

**Cause.** A reflector counted as lost while any of its routes was stale, and so as perhaps holding routes from before that PE's fault.

**Fix.** Once it is back, only that PE's stale routes go.

**Test.** `tests/border/second_losses_test.cc`: `ARestartedPesFreshRoutesStayThoughABorderStillHasOthersStale`.

**Cost.** None.
