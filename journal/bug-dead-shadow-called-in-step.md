# A shadow that has been dead for minutes is called in step, and is never replaced

Bug N5. Open.

**How it showed.** The shadow's host lost all TCP while its UDP worked. Ten minutes later the customer was still `protected`, and the
owner's crash reset every session.

**Cause.** The leader believes a host's last report of being in step for ever, and looks for a stall only on a node that is up.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/sim/out_of_reach_test.cc`: `OutOfReach.AShadowWhoseStreamsAllFailIsNoProtection`;
`tests/interop/test_honest_answers.py`: `test_a_shadow_whose_host_has_lost_all_tcp_is_not_called_protection`.

**Until it is fixed.** Treat customers whose shadow is on a `silent` host as unprotected, and restart or switch off that host.
