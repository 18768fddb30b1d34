# Drains and new shadows tried the same unreachable nodes for ever

Bug N6. Fixed. Effect: drain.

**Found by** a review from outside, at d166386.

**How it showed.** With two hosts cut off from the others, or one link between I/O nodes cut, a drain was still running after ten minutes
and hundreds of failed moves, under a `healthy` status.

**Cause.** A host is shunned for 10 s while a try takes 15 s, and a handover that is called off shuns nobody.

**Fix.** Each customer remembers where its copies and handovers have failed (`controller/site/failed_targets.h`), and placement prefers
the node that has failed least. A drain is `blocked`, with the node's name, once even that one has kept failing for a minute. The tries
go on, so it ends by itself when the fault is mended.

**Test.** `tests/sim/unreachable_target_test.cc`: `TwoHoldUpNoDrain`, `TwoKeepNoCustomerFromANewShadow`,
`ADrainThatHasNoOthersIsBlockedUntilTheyAreMended`, `HoldsUpNoDrainThatAThirdCouldTake`, `BlocksADrainThatHasNoOther`.

**Cost.** After failures a customer may go to a node that is worse for its racks, until it is moved to mend them. Each customer finds an
unreachable host out for itself, in 15 s, and a new leader begins again.
