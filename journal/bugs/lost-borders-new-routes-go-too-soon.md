# A lost border's new routes were withdrawn while the other border's copies were on their way

Bug ME5. Fixed. Effect: routing.

**Found by** the simulator: `perch-sim 449 --backbone asbrs`. ASBRs have no part in it.

**How it showed.** One host held a customer's owner and border B's, and was cut off for 2.2 s. Just before, B had passed on two new routes, and A had not. B restarted elsewhere.
When the cut ended, the sandbox withdrew both routes from its routers, and two packets followed a shorter prefix. A's copies came with TCP's next retransmission.

**Cause.** A sandbox dropped a lost border's stale routes at once if the other was in step, except [in RDs that the other lacks altogether](lost-borders-own-routes-go-at-once.md).
But to be in step is only to have sent a table once. One restart is enough if the other border is late.

**Fix.** For 10 s the sandbox also keeps each route that the other border has not spoken of. One that the other has withdrawn goes at once, as do all in an RD in which the lost border was behind.

**Tried.** On paper: to wait for the other's next message, which may be older than the route. A question and an answer would tell for sure, but only that the border has sent all that it has, and not that it has heard its reflector.

**Test.** `tests/border/second_losses_test.cc`: `ARestartedBordersNewRoutesStayWhileTheOthersAreOnTheirWay`; `tests/routing/border_pair_test.cc`. `tests/sim/test_simulate.py` has the seed.

**Cost.** A route that came and went before the other border passed it on stays for 10 s. A border that is later than that still leaves a gap.
