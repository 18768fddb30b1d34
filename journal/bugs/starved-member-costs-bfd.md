# One node that was kept from its core cost its customers their BFD sessions

Bug Z20. Fixed. Effect: overload.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** In the simulator, a gate or an owner that did not run for over 200 ms, while its deputy said that it was busy, took down BFD at 3 x 100 ms. The standby or the shadow was idle.

**Cause.** The fix of [L8](busy-site-does-not-settle.md) waits 3 s for any busy peer, whatever the customer allows and whether or not there is a better node.

**Fix.** For a customer with BFD, a busy member counts as silent once its own thread has sent nothing for two thirds of the silence that BFD allows (`node/starvation_watch.h`). That is so only if its substitute, the standby or the shadow,
is up, and has not stalled for 50 ms in the last 10 s. So a site that is all short of CPU fails nothing over, and nothing fails back to a node that has just stalled. A node that is behind but gets through its rounds is not replaced either:
its BFD packets flow. Customers without BFD wait as before, and the leader is told nothing new. The rules of ownership are unchanged, and see a pause.

**Test.** `tests/sim/starved_member_test.cc`: `CostsNoBfdSessionIfItIsTheOnlyOne`, `CostsNoBfdSessionIfItRunsOnlyNowAndThen`, `CostsNoBfdSessionThoughAMemberThatCannotReplaceItHasStalled`; the controls `IsNotReplaced` and `IsWaitedFor`.

**Cost.** A customer with BFD may be failed over or promoted for a stall, which costs a new term or a copy ([Z62](lone-starved-node-is-replaced.md)).
