# A gate with no host stops forwarding if it also lacks its standby or a leader

Bug KN89. Open. Effect: outage.

**Found by** an independent review of the known bugs, KN89.

**How it showed.** In the simulator, the hosts and the standby lose power, and the last routes stop forwarding.

**Cause.** The gate has no lease. For all that it knows, the others are serving behind a partition.

**Tried.** To let any two other I/O nodes vouch is unsound, as two gates can find different pairs. The term would have to name them, and each next gate wait out a majority of them. That was not built: hosts and a standby that are parted from all the rest could then no longer fail over, and would lose their sessions.
The other half of this bug, that [a third I/O node could not get the last routes](stopping-gate-drops-last-routes.md), is fixed.

**Until it is fixed.** Restart or fence the lost nodes, and bring a host back.

**Test.** Expected to fail: `LeaveTheLastRoutesForwardingThoughTheStandbyIsLostToo` in `tests/sim/lost_hosts_test.cc`.
