# The count of session resets misses the worst ones

Bug V8. Open.

**How it showed.** Owner and shadow were killed, and all three routers got new connections, but `perch_bgp_session_resets_total` stayed 0.

**Cause.** A sandbox that starts from config has no sessions to lose.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/interop/test_true_answers.py`: `test_sessions_that_end_with_both_copies_are_counted`.

**Until it is fixed.** Alert also on takeovers with `how="restarted"`.
