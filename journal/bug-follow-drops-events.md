# `perch events --follow` drops events without a word if its reader pauses during a drain

Bug OP12, RC4. Open. Effect: status.

**Found by** an independent test of the operator's tools, OP12, and an independent record of a whole site, RC4.

**How it showed.** A slow reader of `perch events --follow` got 440 of 667 events, and no warning.

**Cause.** The API gives the latest 1,000 after the cursor, and the CLI does not fetch the earlier ones.

**Until it is fixed.** Follow events into a file.

**Test.** `tests/interop/test_follow_drops_events.py`. No fix has been tried.
