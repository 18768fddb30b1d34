# `perch events --follow` passes over a session that ends just after the leader has died

Bug PC3. Open. Effect: status.

**Found by** an independent check of the promises, PC3.

**How it showed.** `perch events` listed the `bgp_down`. The follower printed later events, but never that one.

**Cause.** A host counts a change as reported once it has written it to a leader, even a dead one. The next leader gets it as a repeat, and hides repeats from followers.

**Until it is fixed.** Run `perch events` after a change of leader.

**Test.** `tests/interop/test_follower_misses_a_session_after_a_leaders_death.py`. No fix has been tried.
