# A border's session flapped after a long partition had healed

Bug G463. Fixed. Effect: routing.

**Found by** a new test that cuts two sites apart for 85 s, in virtual time.

**How it showed.** Each session between the sites' borders was reset two or three more times before it stayed up.

**Cause.** End-of-RIB was overdue when the session came up. One that the timer forces gets 5 s to be acknowledged. But a small table was sent whole before the timer had run, so the 5 s counted from the old deadline, and the border reset the connection at once.

**Fix.** The 5 s run from when an overdue End-of-RIB is written, by whatever path.

**Test.** `tests/border/losses_test.cc`: `ASiteThatIsCutOffKeepsFarRoutesForTheOfferAndResetsNoSandboxThoughItsBordersMove`.

**Cost.** None.
