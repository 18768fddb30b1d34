# A shadow's stolen key can claim a promotion while its gate cannot deny it

Bug C2. Open. Effect: security.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** One report from a shadow that it served made the leader depose a working owner. One `LeaveAck` made the standby start under that shadow, beside a gate and an
owner that still served.

**Cause.** A promoted shadow speaks for both hosts (rule 6), and only its own word showed that it had been promoted.

**Tried.** The claim now counts for nothing while anybody can check it.

- The leader takes a promotion from the gate's report if it hears the gate. A standby or a next gate that hears the gate waits for its word. Its own pledge is no longer enough, as the gate asks for one whenever the owner is 30 ms late.
- A standby that does not hear the gate waits for the owner, if it hears that. A deposed owner leaves, or says that it was deposed.
- If neither the owner nor the standby is pledged, there has been no promotion (rule 8), and the shadow's mark is ignored. So the failure of a gate no longer gives the thief the customer. Weakening 30 of the model shows that the pledges matter.

The thief must now wait until the leader or a next gate does not hear the gate, until the standby hears neither gate nor owner, or until the gate fails while a pledge is out.

No more can be had from the present signals. A standby that hears only the shadow sees the same whether that lies behind a partition, or was promoted on the owner's pledge before owner and gate failed. It must start in the second
case, or every customer whose owner and then gate really fail without a controller stays down. Only the shadow can bring it the difference, so the gate would have to sign each promotion, and standbys, next gates and the leader
would need its key in advance. That has not been built.

**Test.** `tests/controller/bystander_test.cc`: `ShadowsKey.*`. `tests/ownership/standby_test.cc`: `AsksAGateThatItHearsBeforeItBelievesInAPromotion`, `StandbyToldOfAPromotion.*`, `BearsOutAPromotionWhenTheStandbyAsks`.
Expected to fail: `DoesNotBelieveAShadowThatLiesWhileGateAndOwnerAreCutOff`.

**Cost.** A failover after a promotion takes a round trip more. If the promoted shadow is cut off from its gate alone, and that gate runs an older release, it takes 400 ms instead of 50. The leader may learn a second later of a promotion by a gate that failed just after it.

**Until it is fixed.** Treat a host's stolen key as a threat to the customers that it shadows too. Drain the host and revoke the key.
