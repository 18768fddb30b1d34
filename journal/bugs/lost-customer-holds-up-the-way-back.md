# In a joined site, a lost customer stops the patch back to 0.2.1 for two minutes

Bug DL3c. Fixed. Effect: drain.

**Found by** an independent test of the fix of [DL3](absent-office-and-lost-border-a.md), which brought it.

**How it showed.** From 25 to 70 s after border B has lost a customer, a host of 0.2.1 refuses it: `this build lacks field 37 of border::Peer`. The patch stops, and resets nothing.
`--resume` fails in the same words after those 70 s.

**Cause.** B has told the other site an age, which 0.2.1 would never take back. The leader takes a refusal for lasting, and offers that host no copy for two minutes.

**Considered.** Handing the border over without the age. The other site would then drop routes that had come back meanwhile. Having the leader try again every few seconds. A lasting refusal would then cost a border's copy each time, and its drain would never show as `blocked` for long.

**Fix.** A drain or a patch that is blocked by the refusal of a border waits until the leader has tried that host again, and gives up only if it is refused again.

**Test.** `tests/interop/test_way_back_with_a_lost_customer.py`, which no longer allows a `--resume`.

**Cost.** The patch takes two minutes longer.
