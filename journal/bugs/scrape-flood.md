# With no token, requests for metrics starved a node, and false tokens were never limited

Bug X3, M3. Fixed. Effect: security.

**Found by** a review from outside, at d166386.

**How it showed.** 250 connections that repeated `GET /metrics` made an I/O node lose packets and sessions. At the API, a
stranger with a new false token each time had the leader judge as many as it could send.

**Cause.** Only handshakes were rationed. A connection that had had one could ask for ever, on a thread of its own.

**Fix.** A connection is closed after a request that had no good token, and that request's CPU time is charged to its address as
the handshake's is. So the one budget covers all that a stranger can do. The metrics port has 16 connections, one handshake at a
time, and a burst of 50 ms.

**Test.** `tests/security/test_scrape_flood.py`; `test_a_stranger_gets_one_request_for_each_handshake` in `tests/security/test_api.py`.

**Cost.** A handshake for each scrape, and for each file of the web page. A node serves some tens of scrapes a second at most.
The leader's answers have one more header, `Perch-Authenticated`, for the follower that passes them on.
