# A planned move takes a customer onto a lossy link once the node at its end has restarted

Bug B12. Open.

**How it showed.** In `scripts/audit --tour lasting --seed 9105`. A gate gave up a lossy link to a host, and was drained and restarted.
The next drain moved a customer back to it, which lost packets for 161 ms until the link was given up again.

**Cause.** A link's grade belongs to the two processes, and a link that has not been measured is not held against a target.

**Tried.** Nothing yet. A handover could wait until the target has measured its links to the other members.

**Test.** Expected to fail: `tests/sim/lossy_link_test.cc`: `LossyLinkOfADrainedGate.IsNotUsedAgainByAPlannedMoveAfterARestart`

**Cost.** None known.

**Until it is fixed.** Leave a node that the status has called `path_lossy` drained until its link is mended.
