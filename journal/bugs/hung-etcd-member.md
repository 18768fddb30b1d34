# A hung etcd member was shown as voting, so a patch took the quorum away

Bug S6, N2. Fixed. Effect: config.

**Found by** a review from outside, at d166386.

**How it showed.** With one follower's etcd stopped, as on a stuck disk, the status stayed healthy with 3/3 ready.
`perch patch` then stopped another controller, and the site had no leader.

**Cause.** Once a member had voted, its supervisor called it `voting` for as long as the process existed.

**Fix.** Twice a second the supervisor makes a linearizable read through its own member, which needs a quorum and an
up-to-date database. Without an answer for 3 s the member is `stalled`. Whoever asks for the state applies that limit,
since the same disk can hold up the supervisor.

**Test.** `tests/daemon/test_etcd_faults.py`: `test_a_member_that_hangs_is_not_shown_as_ready`;
`tests/interop/test_patch_safety.py`: `test_a_controller_whose_etcd_member_hangs_is_not_ready`,
`test_no_controller_is_patched_while_the_etcd_member_of_another_hangs`.

**Cost.** Two reads a second for each controller. `/v1/etcd` has a new state.
