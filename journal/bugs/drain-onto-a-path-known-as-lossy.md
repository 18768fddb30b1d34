# A drain moved a customer to an I/O node that had already found its own path lossy

Bug LK6. Fixed. Effect: drain.

**Found by** an independent test of links and joined sites, LK6.

**How it showed.** The standby had logged a loss of 30%. A drain 1.4 s later made it the gate, and said that the clean node was safe to switch off.

**Cause.** Only the leader's own comparison, which takes 9 to 19 s, kept a move off a lossy path.

**Fix.** A move waits while its target reports a lossy path and the gate's is clean. The leader's verdict, or the path's recovery, ends the wait.

**Test.** `DeadLink.ADrainSendsNobodyToANodeThatHasFoundItsOwnPathLossy` and `tests/interop/test_drain_onto_a_path_known_as_lossy.py`.

**Cost.** A drain can wait for the 10 to 15 s in which a path counts as lossy after its last loss.
