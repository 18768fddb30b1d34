# One customer hid a lost uplink from all, and two took all gates

Bug K5, M7. Fixed. Effect: outage.

**Found by** a review from outside, at d166386.

**How it showed.** A router that repeated an old probe reply kept ten customers on a gate with no uplink. Two that answered only one node
drew all 30 gates to it. With one customer answering, a lost path was mended for that one alone until the leader had found a second.

**Cause.** A reply named no probe, and only the leader replaced silent routers, and only when fewer than two customers answered.

**Fix.** Each probe comes from one of eight MAC addresses, drawn at random. Only a reply to the present one counts, and a router that
replies to others is not believed for a while. So an answer proves a path, whoever gives it. Silence proves nothing, so each node has 28
spare routers, which it asks by itself before it gives a path up and whenever fewer than two customers answer. The leader names the next 32
while any node hears too few.

**Test.** `tests/sim/selective_answers_test.cc`: `OfTwoCustomersMoveNoOtherAndBlockNoDrain`,
`UnaskedReplies.HideNoLostUplinkFromTheOtherCustomers`, `OfOneCustomerDoNotLeaveTheOthersOnALostUplinkWithNoLeader`;
`tests/io/reachability_test.cc`: `RoutersThatGuessAtTheProbesHideNoLostPath`, `AllRoutersAreAskedBeforeThePathIsGivenUp`,
`RoutersThatDropProbesMakeThePathPoorForNoOtherCustomer`.

**Cost.** A switch learns nine addresses for each I/O node on a probed circuit, not two. The list of switches is up to eight times as long.
