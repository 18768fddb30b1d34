# A border that was out of reach brings withdrawn routes back, and one that lacks a session outvotes a withdrawal for a minute

Bug BD7. Fixed. Effect: routing.

**Found by** an independent test of the borders, BD7.

**How it showed.** Border A was out of reach for 15 s. On its return, routers were sent a deleted customer's route again, for 49
s.

**Cause.** A border sends a lost client's stale routes to new sessions as if they were fresh.

**Fix.** A border asks its sibling about each client that has been lost for 5 s. If that one still hears it, or has seen it leave, the stale routes go; peers outside keep them if the sibling does not reach them all. A peer that returns from silence while the sibling's session is down or new is sent nothing until the others are back, for 10 s at most. To flush as soon as the sibling answers would flood the backbone whenever a sandbox reached one border a moment before the other.

**Test.** `tests/border/second_losses_test.cc`: `ABorderThatWasOutOfReachBringsBackNoRouteAndWithdrawsNoLiveOne` and the two after it. On real processes, `tests/interop/test_border_brings_back_withdrawn_routes.py`.

**Cost.** That wait of up to 10 s. An older sibling answers no such question.
