# A move could give a customer an owner that could not reach its shadow

Bug I1. Fixed. Effect: drain.

**Found by** a developer, with random seeds of the simulator.

**How it showed.** In the simulator's `cut_drains`, seeds 24, 43, 299 and 390. The link between the target and the shadow was cut for good. The
target took its copy from the owner and took over, and the old owner was released. The customer was served, but unprotected.

**Cause.** Hosts learned whether they reach each other only by trying. Nothing tried the link from the next owner to the shadow before the handover.

**Fix.** That link is [put on trial](cut-links-are-forgotten.md) while the target copies: the shadow opens the stream by which it would follow.
If nothing answers for 1 s, the old owner becomes the shadow, and is replaced only by a host that is in step.

**Test.** `tests/sim/drain_across_cuts_test.cc`: `DrainAcrossCuts.LeavesNobodyWithoutTheProtectionThatItHad`.
`tests/sim/link_trials_test.cc`: `LinkTrials.LetTheOldOwnerBeTheShadowOfOneThatMissesTheShadow`.

**Cost.** A handover waits for one stream to open, unless the two hosts have one. A host answers a new stream, and a ping, with a ping.
