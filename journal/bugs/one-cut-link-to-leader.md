# One cut link to the leader stops config and repairs for that node's customers

Bug N12, Q7. Fixed. Effect: outage.

**Found by** a review from outside, at d166386.

**How it showed.** An acknowledged change was not in effect after ten minutes, and a lost shadow was not replaced, though two controllers
reached the node. A drain that needed such a node ran for ever, with no reason given.

**Cause.** Orders went only over the leader's own stream.

**Fix.** A node that has not heard the leader for 2 s asks a follower to relay (`src/controller/relays.h`). The follower opens a stream
to the leader for that node alone, so order, generations and the end of a stream mean what they did. Only a controller may relay. It
shows the certificate by which the node proved itself, and the leader checks that against the Hello and its own revocation list. On a
relayed stream the node may send only reports and answers. A node that reaches no controller at all is the subject of [O2](standby-without-leader.md) and
[J2](owner-without-controllers.md).

**Test.** `tests/sim/out_of_reach_test.cc`: `OneCutLinkBetweenLeaderAndGateKeepsNoCustomerFromANewShadow`,
`OneCutLinkBetweenLeaderAndOwnerKeepsNoConfigFromTakingEffect`; `tests/sim/drain_answers_test.cc`:
`ADrainThatWaitsForAGateOutOfTheLeadersReachIsBlocked`; `tests/interop/test_brief_promises.py`:
`test_an_acknowledged_change_is_applied_though_one_link_to_the_leader_is_cut`; `tests/security/test_relays.py`.

**Cost.** Two new messages, `Relay` and `Relayed`, and the leader answers its followers' Hello. Such a node is silent for about 2 s at first, and
again after an election or the loss of its relay; up to 8 s if the leader has lately been slow.
