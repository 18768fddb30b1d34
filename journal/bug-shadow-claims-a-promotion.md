# A shadow's stolen key can claim a promotion while its gate cannot deny it

Bug C2. Open.

**How it showed.** One report from a shadow that it served made the leader depose a working owner. One `LeaveAck` made the standby start under that shadow, beside a gate and an
owner that still served.

**Cause.** A promoted shadow speaks for both hosts (rule 6), and only its own word showed that it had been promoted.

**Tried.** The claim now counts for nothing while the gate can speak. The leader takes a promotion from the gate's report if it hears the gate. A standby or a next gate that hears the gate waits
for its answer, unless the gate holds its pledge. So the key alone no longer does it: the thief must wait for a fault that silences the gate, or for a doubt of the owner.

Then nobody can check. To refuse the claim would leave every customer down whose owner and then gate really fail. The gate would have to sign each promotion, and standbys, next gates and the leader
would need its key in advance. That has not been built.

**Test.** `tests/controller/bystander_test.cc`: `ShadowsKey.*`. `tests/ownership/standby_test.cc`: `AsksAGateThatItHearsBeforeItBelievesInAPromotion`, `BelievesInAPromotionForWhichItHasPledged`.
Expected to fail: `CutOffFromTheGateDoesNotBelieveAShadowThatLies`.

**Cost.** If a shadow was promoted without the standby's pledge and is then cut off from its gate alone, the failover takes 400 ms instead of 50. The leader may learn a second later of a promotion by a gate that failed just after it.

**Until it is fixed.** Treat a host's stolen key as a threat to the customers that it shadows too. Drain the host and revoke the key.
