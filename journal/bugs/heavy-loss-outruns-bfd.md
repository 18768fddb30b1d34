# BFD could fall before a link that lost most of its packets was given up

Bug U11. Fixed. Effect: routing.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** In the simulator, with BFD at 3 x 300 ms and loss both ways between gate and owner, sessions were reset in 5 of 100
trials at 90% and in 19 at 95%. Faster BFD fell at lighter loss.

**Cause.** Such a link is never silent for long enough to promote the shadow. Its loss showed only after three samples, and the handover
that gave it up had to cross it.

**Fix.** Each node dates the spell in which a peer's datagrams have been losing over a quarter of their number (`node/loss_meter.h`), and a host tells its gate of one. Once
a spell has lasted two thirds of the silence that the customer's BFD allows, the gate promotes the shadow, if that is in step and its link is clean. That needs
no controller, and crosses no bad link. Rule 1 lets a gate promote at any time, so the model is unchanged. Lighter loss is left to the handover. With BFD at 3 x 100 ms, 100 trials at each of eleven
losses from 10 to 95%, one way or both, reset no session.

**Test.** `tests/sim/lossy_link_test.cc`: `LossyLinkUnderFastBfd.*`, `QuietLossyLinkUnderFastBfd.*`.

**Cost.** Where BFD is too fast to wait for the handover, a lossy link costs a copy, as a promotion does. There is one new signal.
