# Two hosts that stall for 2 s lose all their shared customers' sessions

Bug Q9, L4. Fixed. Effect: outage.

**Found by** a review from outside, at d166386.

**How it showed.** 560 sessions were reset, though their hold time was 9 s.

**Cause.** The leader gave up both copies after 1.5 s of silence, and started a replacement from config.

**Fix.** While the only copies are on silent hosts, and had a session up, the leader waits 4.5 s. It waits no longer because a peer with a hold
time of 9 s may give up after 6 s, and would then drop the routes, which a graceful restart before that keeps. For a shorter configured hold
time it waits two thirds of that less 1.5 s, but at least the 1.5 s of before. Hosts that refuse connections, have restarted or are fenced are not waited for.

**Test.** `tests/sim/stalled_hosts_test.cc`, also with a move of the gate pending; `tests/interop/test_brief_promises.py`:
`test_two_hosts_that_stall_for_less_than_the_hold_time_reset_no_session`; `tests/scenarios/test_steps.py`:
`test_hosts_that_stall_together_for_seconds_reset_no_session`. `TwoHostsAreReplacedAtOnceIfGoneButNotIfOnlySilent` had the old wait in it, and now has the new.

**Cost.** When both hosts, or the only one, really lose power, the customer is down for 3 s longer: 4.5 s in place of 1.5. A peer that has
negotiated a hold time under 9 s, where the config says more, could then drop the routes before the restart, until [H21](negotiated-hold-time.md) was fixed.
