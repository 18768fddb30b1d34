# `perch events --follow` passes over a session that ends just after the leader has died

Bug PC3. Fixed. Effect: status.

**Found by** an independent check of the promises, PC3.

**How it showed.** `perch events` listed the `bgp_down`. The follower printed later events, but never that one.

**Cause.** A host marks a change as told once it has written it to a leader's stream, and the next leader hid such changes from followers.

**Tried.** Sending all again, for the follower to drop those that it has, was argued. Every program that follows as documented would then see duplicates.

**Fix.** Sessions' events [are stored](../recorded-incidents.md#events) before they are listed. So a new leader knows which have been listed, keeps their numbers, and takes any other for news.

**Test.** `OnRecord.AFollowerGets*`, and `tests/interop/test_follower_misses_a_session_after_a_leaders_death.py`.

**Cost.** A session's event is listed up to 200 ms later. After a leader of the last release, the host's mark still decides.
