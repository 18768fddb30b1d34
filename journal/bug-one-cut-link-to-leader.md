# One cut link to the leader stops config and repairs for that node's customers

Bug N12, Q7. Open.

**How it showed.** An acknowledged change was not in effect after ten minutes, and a lost shadow was not replaced, though two controllers
reached the node.

**Cause.** Orders go only over the leader's own stream.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/sim/drain_answers_test.cc`: `DrainAnswers.ADrainThatWaitsForAGateOutOfTheLeadersReachIsBlocked`;
`tests/sim/out_of_reach_test.cc`: `OutOfReach.OneCutLinkBetweenLeaderAndGateKeepsNoCustomerFromANewShadow`,
`OutOfReach.OneCutLinkBetweenLeaderAndOwnerKeepsNoConfigFromTakingEffect`; `tests/interop/test_brief_promises.py`:
`test_an_acknowledged_change_is_applied_though_one_link_to_the_leader_is_cut`.

**Until it is fixed.** If a running node is `silent`, mend its link or restart the leader.
