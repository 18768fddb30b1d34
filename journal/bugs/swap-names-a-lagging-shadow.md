# A swap with a lagging shadow leaves the customer without a new standby

Bug MV1. Fixed. Effect: routing.

**Found by** moves of a flooding customer to its own shadow, on a fifth of a core, in the simulator.

**How it showed.** The next term was committed 2 ms after the request, with the shadow seconds behind, and then waited for 50 to 80 s. Meanwhile the drain of the customer's gate did not begin, and a standby
that had restarted was not named again. When the gate crashed 8 s later, BFD reset both routers' sessions. Without the move nothing was reset.

**Cause.** A follower must be [close](../moves-converge.md) to be in step only once it knows that it is a target. The leader went by the shadow's report from before that, and plans nothing else for a customer whose term has yet to start.

**Fix.** Unless the owner says that its shadow has all, the leader waits for a report that the shadow wrote after the move began.

**Test.** `Twin.ASwapWithALaggingShadowHoldsUpNoNewStandby`.
