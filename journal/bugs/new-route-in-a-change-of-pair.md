# A route that is newer than a move's checks can come twice

Bug PA1. Limit. Effect: routing.

**Found by** its author, in the design of [a change of pair](../pairs-of-borders.md).

**How it showed.** The next pair's path to another site is cut just before the customer leaves, and the customer then announces a route. The other site has it from the former pair, and loses it when the customer leaves.

**Cause.** The checks cover the routes that there were when they were made. In a table that keeps changing, some route is always newer than the last check.

**Why it stays.** The route comes when it would have come from the next pair alone, and the former has only lent it for a moment before. To hide that, the former would have to be kept from
passing on new routes before the customer leaves. That delays every such route in the same way, and for as long as a move stalls. Keeping the former's routes for a while after the leave would outvote withdrawals.

**Test.** Expected to fail: `tests/border/pairs_test.cc`: `Pairs.ARouteThatIsNewerThanTheAnswerIsNotWithdrawn`.

**What to do.** Nothing. Older routes are not withdrawn.
