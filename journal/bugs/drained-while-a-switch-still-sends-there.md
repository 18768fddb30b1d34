# An I/O node was called safe to switch off while a switch still sent a customer's packets to it

Bug G371. Fixed. Effect: status.

**Found by** a review.

**How it showed.** A Linux switch had a static entry for a sandbox's MAC address, which named an I/O node that was no longer its gate. The status said `switch_not_following`, and `perch drain` called that node safe to switch off in 0.1 s.

**Cause.** There were two. A drain went only by the word of an old gate that was still relaying, and one that had restarted had nothing to say.

A node that gets a unicast frame of another's customer concludes that the switch floods, and believes it for 150 s. If either gate of a move believed that, the old one took the frames that it relayed for copies, and stopped after 10 s.

**Tried.** Blocking every I/O node's drain while any switch does not follow was argued: one customer's switch would stop all patching. So was blocking on the gate's first suspicion, before the 2.5 s that confirm it: behind a switch that floods, a quiet customer is suspect nearly all the time.

**Fix.** The leader joins the gate's finding with the other nodes' samples of stray frames (`controller/site/bypasses.h`), and blocks the drain, and its dry run, of the node that gets them. Until one is known, it blocks all but the gate's.
An old gate takes a switch for flooding only if the new gate has, since the move, had the same frame both directly and by relay, three times in a row. Otherwise it relays on, and says so.
The first version took any direct frame for a copy. It failed when the test's switch sent its small frames to the new gate and the rest to the old, much as two switches with one address can.

**Test.** `tests/sim/once_flooded_switch_test.cc`: `BlocksTheDrainOfAnOldGateThatHasRestarted` and `ThatNeverFollowsKeepsTheOldGateRelayingAndItsDrainBlocked`.

**Cost.** The new gate inspects a customer's frames for 2 s after each relayed one, where it was 0.4 s. A switch that sends nothing in the second after the move gives no evidence: that drain is `done`, and becomes `blocked` some seconds after the frames resume.
