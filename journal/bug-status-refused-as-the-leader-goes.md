# The status is refused for a second after the leader is lost

Bug B19. Open.

**How it showed.** A probe of the audit, at 063dc27b and eff0256. For a second after the leader was killed, a follower answered `GET /v1/status` with 503,
and only then with the verdict `no_leader`. So does a leader for a request that is under way when it loses its quorum. No answer is false.

**Cause.** By the messages: a request that cannot be passed to the leader, or that it still holds when it steps down, is refused whatever it asks for.

**Tried.** Nothing yet.

**Test.** `tests/interop/test_status_without_a_leader.py`, expected to fail

**Cost.** None known.

**Until it is fixed.** Take a 503 to that request for `no_leader`, and ask again.
