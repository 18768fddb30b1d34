# A router with a minimum hold time over 15 s lacked Perch's routes while a replacement rebuilt

Bug R42. Fixed. Effect: routing.

**Found by** a developer.

**How it showed.** It was what [R40](minimum-hold-time-refuses-a-replacement.md) left. Such a router dropped Perch's routes when the replacement's session came up, and had them again when the replacement advertised. With FRR and a small table the gap was about 1 s.

**Cause.** After one refusal the replacement offered the whole 110 s. That leaves no time for End-of-RIB, so its F bits had to be clear.

**Fix.** It doubles the hold time at each refusal, offers 15 s more as the restart time, and keeps the F bits. End-of-RIB to that router comes sooner by as much as the offer is longer.

| the router wants | the offer | End-of-RIB by, from the fault |
| --- | --- | --- |
| up to 30 s | 45 s | 65 s |
| up to 60 s | 75 s | 35 s |
| up to 90 s | 105 s | 5 s |

A replacement that is later than that clears the F bits, as before. Some such time holds for every design. If the replacement falls silent just before End-of-RIB, the router keeps the old routes for its hold time more,
so with a hold time of H it must be rid of them by 120 s − H. Of that, 15 s go to the restart time, without which the session would lose its routes at the next crash, and 10 s to the usual margin.

**Test.** `tests/bgp/restart_test.cc`: `Offer.LetsARouterWithAMinimumHoldTimeKeepTheOldRoutes` and `Offer.ThatIsLongerForAMinimumHoldTimeBringsEndOfRibForward`. With FRR, `tests/interop/test_minimum_hold_time.py`.

**Cost.** Up to three refused OPENs in place of one. The session then has the shorter offer until it is next reset.
