# BFD can fall before a link that loses most of its packets is given up

Bug U11. Open.

**How it showed.** In the simulator, with BFD at 3 x 300 ms and loss both ways between gate and owner, sessions were reset in none of 100
trials at 20, 40, 60 or 80%, in 5 at 90% and in 19 at 95%. The link is given up within 2 s all the same. Faster BFD can fall at lighter
loss, as its packets are lost during the 0.2 to 0.4 s that any lossy link is kept.

**Cause.** Such a link is never silent for long enough to promote the shadow. Its loss shows only when something arrives, and the handover
that gives it up must cross it.

**Tried.** Signals on a lossy link are sent nine times, and heartbeats every millisecond while the peer is in doubt. That took the resets at
90% from 18 in 100 to 5. What is left to try is for the gate to promote the shadow, whose link is clean, with no handover.

**Test.** Expected to fail: `tests/sim/lossy_link_test.cc`: `LossyLinkUnderFastBfd.IsGivenUpBeforeBfdNotices`.

**Until it is fixed.** Use BFD at 3 x 1,000 ms or slower where links are known to degrade rather than fail.
