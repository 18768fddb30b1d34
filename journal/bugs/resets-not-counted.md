# The count of session resets missed the worst ones

Bug V8. Fixed. Effect: status.

**Found by** a review from outside, at d166386.

**How it showed.** Owner and shadow were killed, and all three routers got new connections, but
`perch_bgp_session_resets_total` stayed 0.

**Cause.** A sandbox that starts from config has no sessions to lose.

**Fix.** A host that starts a sandbox from config after an outage counts all of its configured sessions.

**Test.** `tests/interop/test_true_answers.py`: `test_sessions_that_end_with_both_copies_are_counted`.

**Cost.** Sessions that were down already are counted too.
