# A switch's brief loss for every node was held against one

Bug H8b. Fixed. Effect: status.

**Found by** the simulator, once the probes of flood lists had changed which packets its faults drew.

**How it showed.** A switch with one customer lost 5% for every node, twenty times for 4 s. Once the leader logged `path_lossy` for one node.

**Cause.** Since [H8](bug-shared-loss-moves-gates.md) the leader waited 5 s before it blamed a node for one customer's loss, so that a lucky node would lose a probe too. But a path stays graded `lossy` for 150 probes after its last loss.
So the wait ran on after the fault had ended, when the lucky node had nothing left to lose.

**Tried.** A longer wait was argued. It must outlast the grade, and would delay every true verdict as much.

**Fix.** The wait has moved to the node, which knows when it last lost a probe. It reports one customer's loss as `lossy` only once it has lost a probe 5 s after it gave that grade, and until then as `flapping`, on which the leader does not act for one customer.
What gates decide among themselves is unchanged.

**Test.** `ASwitchThatLosesAFewForEveryNodeIsHeldAgainstNone` in `tests/sim/lossy_link_test.cc`, unchanged.

**Cost.** The leader names such a path half a second and one lost probe later.
