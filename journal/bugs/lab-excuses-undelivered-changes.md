# Behind borders, the lab could excuse a withdrawn route for ever

Bug G510. Fixed. Effect: tests.

**Found by** a review of the fix for [G352](lab-convicts-a-slow-sandbox-behind-borders.md).

**How it showed.** In no run. A sandbox that left a border's bytes unacknowledged, while that session stayed up, could have forwarded by a withdrawn route without end, and the run would have passed.

**Cause.** `RelayedChanges::look()` put off each change that lay behind unacknowledged bytes, whenever it looked. The limits of 9 and 120 s applied only to bytes that were acknowledged and unread.

**Fix.** Such a change is due one hold time after the border has read it, and 120 s after it was sent at the latest. With direct peering a sandbox that gets no byte for a hold time loses the session, so the two are now alike.
To excuse nothing would convict a sandbox for each segment that a scenario's own loss or cut has delayed.

**Test.** `tests/lab/relayed_changes_test.cc`: `ExcuseUnacknowledgedBytesForAHoldTimeAtMost` and `ExcuseNothingForLongerThanADeadRouteMayLive`.

**Cost.** None.
