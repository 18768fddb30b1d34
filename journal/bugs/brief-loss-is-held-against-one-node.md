# A switch's brief loss for every node was held against one

Bug H8b. Fixed. Effect: status.

**Found by** the simulator, once the probes of flood lists had changed which packets its faults drew.

**How it showed.** A switch with one customer lost 5% for every node, twenty times for 4 s. Once the leader logged `path_lossy` for one node.

**Cause.** Since [H8](shared-loss-moves-gates.md) the leader waited 5 s before it blamed a node for one customer's loss, so that a lucky node would lose a probe too. But a path stays graded `lossy` for 150 probes after its last loss.
So the wait ran on after the fault had ended, when the lucky node had nothing left to lose.

**Tried.** A longer wait was argued. It must outlast the grade, and would delay every true verdict as much.

**Fix.** The wait has moved to the node, which knows when it last lost a probe. It reports one customer's loss as `lossy` only once it has lost a probe 5 s after it gave that grade, and until then as `flapping`, on which the leader does not act for one customer.
What gates decide among themselves is unchanged.

**Measured** in the simulator, with three I/O nodes and one customer. The switch lost 5% of what it sent to every node, with 16 s between faults.
Each cell gives the faults that logged `path_lossy`, and in brackets those that changed the customer's epoch.

| a fault lasts | faults | before | now | counting losses |
| --- | --- | --- | --- | --- |
| 1.5 s | 200 | 23 (12) | 0 (0) | 0 (0) |
| 4 s | 400 | 19 (16) | 0 (0) | 0 (0) |
| 6.5 s | 600 | 0 (3) | 0 (3) | 0 (3) |
| 10 s | 200 | 0 (0) | 0 (0) | 0 (0) |

All 42 false events of the first two rows came after the fault had ended, which confirms the cause. The three moves that remain had no `path_lossy`, and were not traced.
They fit a gate's own comparison with its standby, which chance can still mislead ([H8](shared-loss-moves-gates.md)).

When the switch lost only toward the gate, these were the seconds until `path_lossy`, and in brackets until the gate was left. Each is the mean of only 12 faults.

| loss | before | now | counting losses |
| --- | --- | --- | --- |
| 5% | 11.2 (9.6) | 10.2 (6.4) | 19.3 (8.8) |
| 10% | 6.6 (2.8) | 7.6 (2.6) | 8.4 (2.4) |
| 30% | 5.5 (0.7) | 6.2 (0.6) | 2.7 (0.6) |

Counting losses (`experiments/counted_losses`) waits for 16 rounds with a lost probe instead of 5 s. The guess was that a fault just longer than 5 s would still mislead the timed rule.
It did not in 600 faults, and counting takes nearly twice as long to name light loss, so the timed rule stays.

**Test.** `ASwitchThatLosesAFewForEveryNodeIsHeldAgainstNone` in `tests/sim/lossy_link_test.cc`, unchanged.
In `tests/sim/shared_loss_test.cc`, `ThatIsBriefIsHeldAgainstNoNode` has shorter faults, which show the bug more often, and `DoesNotExcuseANodeThatAloneGoesOnLosingAFew` is its control.

**Cost.** The leader names such a path half a second and one lost probe later.
