# After a restart from a shadow that was behind, BFD failed the new session and withdrew a live router's routes

Bug F5. Fixed. Effect: routing.

**Found by** a review from outside, at d166386.

**How it showed.** The far site lost the routes in 20 of 20 restarts with BFD at 3 x 100 ms.

**Cause.** The copy said Up and granted one fast detection time. The router's BFD had gone down in the outage and spoke once a second, so the time ran out just after BGP was back.

**Fix.** After a restart the router has 3 s for its first packet. If that says Down, BGP already takes it for late news. A later announcement or resolution no longer shortens the time.

**Test.** `tests/sandbox/restart_with_bfd_test.cc`, `WithdrawsNoRouteOfARouterThatIsAlive`.

**Cost.** A router that dies just after a restart, before its first BFD packet, is noticed after 3 s and not one detection time.
