# The status is refused for a second after the leader is lost

Bug B19. Fixed. Effect: status.

**Found by** the audit.

**How it showed.** A probe of the audit, at 063dc27b and eff0256. For a second after the leader was killed, a follower answered `GET /v1/status` with 503,
and only then with the verdict `no_leader`. So does a leader for a request that is under way when it loses its quorum. No answer is false.

**Cause.** By the messages: a request that cannot be passed to the leader, or that it still holds when it steps down, is refused whatever it asks for.

**Fix.** [api.md](../../docs/api.md) promises an answer, so this was a bug. The controller that the client asked now repeats a refused request for the status every 100 ms, for up to 2 s. By then it has a new leader, or knows that
there is none. It does not say `no_leader` merely because it cannot pass a request on: if a leader lives, but is out of its reach or has too much waiting, the answer is still 503.

**Test.** `tests/interop/test_status_without_a_leader.py`; `tests/daemon/api_server_test.cc`: `TheStatusIsAskedForAgainIfTheLeaderStepsDownMeanwhile`

**Cost.** The answer takes about a second just after the leader is lost, and a 503 to this request comes 2 s later than it did.
