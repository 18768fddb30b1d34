# `perch events --follow` drops events without a word if its reader pauses during a drain

Bug OP12, RC4. Fixed. Effect: status.

**Found by** an independent test of the operator's tools, OP12, and an independent record of a whole site, RC4.

**How it showed.** A slow reader of `perch events --follow` got 440 of 667 events, and no warning.

**Cause.** With `after`, the API gave the latest page and a `last` at the very end, and the command ignored `earlier`.

**Fix.** A follower gets the next page, `last` is that page's end, and `later` counts the rest. `has_gap` says that some were forgotten before it asked, and the command then says so. A fleet's listing says which sites have earlier events.

**Test.** `Follower.*`, `OnRecord.AFollowerIsToldIfFlapsHavePushedOutWhatItHadNotRead`, `tests/cli/test_reading_events.py`, and `tests/interop/test_follow_drops_events.py`.

**Cost.** With `after` and no `skip`, a full page is the oldest and no longer the latest.
