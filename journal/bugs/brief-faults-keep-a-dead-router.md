# Brief faults that recur keep a dead router's routes for ever

Bug R26. Fixed. Effect: routing.

**Found by** a tester.

**How it showed.** BIRD was stopped under a hold time of 9 s, and its gate stalled for 100 ms every 5 s. After 33 s the session was still established, and the reflector had its route. With no fault it ended after 7.5 s.

**Cause.** Every failover, and every silence of the gate of 50 ms, started the hold timer and the send hold timer afresh, however short the outage was.

**Fix.** Both are put off by twice the outage, as the peer's TCP has backed off for that long, and never to over a whole hold time from now.

**Test.** `tests/bgp/session_test.cc`: `EndsWithASilentPeerThoughBriefFaultsRecur`. `GivesThePeerAWholeHoldTimeAfterAFailover` told the speaker that its outage of 7 s had lasted 0 s, and now tells it the truth. `ExcusesAPeerForAnOutageThatOnlyItsOwnTimersShow` keeps the case of an outage that is not reported.

**Cost.** A shadow replays this differently from an owner that lacks the fix.
