# A shadow was promoted when all links began to lose packets alike

Bug G303. Fixed. Effect: recovery.

**Found by** the simulator's tests, when they were first run with `forwarding: gate`.

**How it showed.** With 15% lost on every link of the fabric and BFD at 3 x 100 ms, the gate promoted the shadow within the first second. That kept the sessions, but cost a copy and gained nothing.

**Cause.** Loss counts against the owner only if the shadow's link is clean. Until a link has a grade, three datagrams in a row made up for one that was lost. Once the gate forwards, the owner's link carries little but heartbeats,
so a dozen unlucky ones last as long as BFD allows. The shadow's link had only to look clean at one instant of that.

**Fix.** A link is clean once 32 datagrams in a row have arrived (`node/loss_meter.h`). At 15% that has a chance of 0.6%.

**Test.** `tests/sim/lossy_link_test.cc`: `LossyLinkUnderFastBfd.IsNoReasonToPromoteIfTheShadowsIsNoBetter`, with gates that forward.

**Cost.** After one lost heartbeat, a shadow is not promoted for the owner's loss for 320 ms. An owner's silence is not affected.
