# A gate that took no orders was replaced for no need, at the cost of the customer's shadow or standby

Bug C5. Fixed. Effect: outage.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** In the simulator, on a site with two hosts. The gate and one host were cut off from the controllers, and nothing was to be done. After 30 s the standby took over.
If that host was the shadow, the next term had none. If it was the owner, no next term could be made, so there was no standby. One more failure then stopped the customer.
With three I/O nodes, a gate and a standby that both took no orders were likewise given up for a gate with no standby.

**Cause.** An idle host was relieved only if two copies could be kept, but an idle gate was relieved regardless. The new standby needs a new term, which leaves out a host that takes no orders.

**Fix.** An idle gate is relieved only if both hosts take orders, or two hosts that do could hold the customer (`controller/planning/relief.cc`).
Nor is it moved if its standby takes no orders and the new gate could have no other.

**Test.** `tests/sim/leaderless_member_test.cc`: `KeepsItsCopyThoughTheGateHasNoLeaderEither`, `KeepsItsStandbyThoughTheGateHasNoLeaderEither`, `KeepTheirSeatsWhileNothingIsToBeDone`

**Cost.** On such a site the gate is replaced only when the customer needs orders, so the first change of config waits for that.
