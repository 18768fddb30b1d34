# An owner that reached no controller kept its customer on old config, though the shadow took orders

Bug J2. Fixed. Effect: outage.

**Found by** a developer, with random seeds of the simulator.

**How it showed.** `perch-sim 60 --ordeal lost_link`: one host was cut from every controller for good, and from nobody else. As it had only just
begun to serve, the status called its customer down, though it forwarded. Such an owner also got no new shadow (`23 --ordeal second_fault`), and a gate that had
no standby to relieve it stayed on old config likewise (`7 --ordeal second_fault`).

**Cause.** An owner and a gate stopped for a handover only with the next term in hand, and an owner gave a copy only to a host that its orders named.

**Fix.** Such a member is [replaced by an ordinary move](../../src/controller/README.md#reaching-the-nodes), which loses no packet. It does not need the next term
for that, as it is not in it. The gate tells such an owner who may copy it and who is next (`ownership/notices.h`), or that the customer is deleted, and the next gate tells such a gate. Each
believes that only after 2 s without a leader. A host is replaced only once it has itself told its gate so, so a leader that merely does not hear it sets off no copy.
The model needed no change: a member there leaves a term whenever it is asked.

What is left is promise 5's minority side: a gate and an owner that both reach no controller, with neither a standby nor a shadow in step that does.

**Test.** `tests/sim/leaderless_member_test.cc`: `LeaderlessMemberAndAChange.*`, `AnOwnerIsLeftAloneUntilItIsDrained`, `AnOwnerDoesNotKeepTheCustomerFromANewShadow`,
`AShadowIsReplacedInTheEnd`, `AnOwnerTellsThePeersOfADeletion*`, `AnElectionAloneMovesNoOwner`, `LeaderlessOneOfTwoHosts.*`, `AnOwnerThatTheLeaderNeverSawServingIsReplacedToo`. `tests/ownership/gate_fsm_test.cc`: `HandsOverToATermThatItLacksOnlyIfItHasNoLeader`.

**Cost.** A host that is cut off from the controllers for 30 s loses all its seats, at a copy each, if two other hosts can have them. With only one other, a change of config costs the customer its shadow until the link is mended. There are two new signals, and a field each in `LeaveRequest`, `Assign` and
`GateReport`. An I/O node's key can have a host that is without a leader give another host a copy of a customer whose gate it is; it has that customer's config and frames anyway.
