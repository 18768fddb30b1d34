# A router with a minimum hold time refused every replacement for 80 s

Bug R40. Fixed. Effect: routing.

**Found by** a tester.

**How it showed.** A customer's FRR had `bgp minimum-holdtime 30`, and `hold_s` was 90. When owner and shadow were lost, the router dropped Perch's routes after 21 s, and its own were withdrawn from the backbone after 75 s. Both were back at 81 s.

**Cause.** A replacement offers a hold time of 15 s at most, so that [its own loss](../second-loss.md) keeps no dead route too long. It repeated that offer however often it was refused.

**Fix.** After "unacceptable hold time", that peer is offered what a late replacement offers: the whole times, with the F bits clear. It then drops the predecessor's routes, so a second loss cannot prolong them.

**Test.** `tests/bgp/restart_test.cc`: `Offer.IsWholeForARouterThatRefusesTheShortHoldTime`.

**Cost.** That router lacks Perch's routes until the replacement has sent them ([R42](minimum-hold-time-loses-old-routes.md)). A shadow of an earlier release diverges at such an OPEN, and copies afresh.
