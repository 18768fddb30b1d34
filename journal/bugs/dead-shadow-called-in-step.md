# A shadow that has been dead for minutes is called in step, and is never replaced

Bug N5. Fixed. Effect: status.

**Found by** a review from outside, at d166386.

**How it showed.** The shadow's host lost all TCP while its UDP worked. Ten minutes later the customer was still `protected`, and the
owner's crash reset every session.

**Cause.** The leader believed a host's last report of being in step for ever, and looked for a stall only on a node that was up.

**Fix.** `protected` needs a report from each of owner, shadow, gate and standby that is known to be under 0.9 s old. The owner reports that
it does not hear its shadow, which is then replaced after 1.5 s.

**Test.** `tests/sim/out_of_reach_test.cc`: `OutOfReach.AShadowWhoseStreamsAllFailIsNoProtection`; `tests/controller/health_test.cc`:
`Health.AMemberThatIsNotHeardIsNoProtection`; `tests/interop/test_honest_answers.py`:
`test_a_shadow_whose_host_has_lost_all_tcp_is_not_called_protection`.

**Cost.** A customer with a member that the controllers do not hear is shown as unprotected even if it would survive, and a drain waits for
it.
So is every customer, now and then, under a leader so slow that it reads reports a second late.
