# A planned move took a customer onto a lossy link once the node at its end had restarted

Bug B12. Fixed. Effect: drain.

**Found by** the audit.

**How it showed.** In `scripts/audit --tour lasting --seed 9105`. A gate gave up a lossy link to a host, and was drained and restarted.
The next drain moved a customer back to it, which lost packets for 161 ms until the link was given up again.

**Cause.** A link's grade belongs to the two processes, and a link that had not been measured was not held against a target.

**Fix.** The link between the next gate and the next owner is [put on trial](cut-links-are-forgotten.md) when the move is planned. The handover
waits until it has carried heartbeats for 350 ms and is clean, and the move is dropped if it is lossy. A customer whose present link is not clean does not wait.

**Test.** `tests/sim/lossy_link_test.cc`: `LossyLinkOfADrainedGate.IsNotUsedAgainByAPlannedMoveAfterARestart`.
`tests/sim/link_trials_test.cc`: `LinkTrials.KeepAnOwnerFromALossyLinkThatHasNeverBeenUsed`.

**Cost.** The first move onto a link that no term uses takes about 0.4 s, less the time of its copy. A measurement can miss: by calculation, a
link that loses a fifth of its datagrams one way passes once in 200 trials, and one that loses a tenth once in 8. It is then given up as any lossy link is.
