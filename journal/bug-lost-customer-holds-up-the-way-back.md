# In a joined site, a lost customer stops the patch back to 0.2.1 for two minutes

Bug DL3c. Open. Effect: drain.

**Found by** an independent test of the fix of [DL3](bug-absent-office-and-lost-border-a.md), which brought it.

**How it shows.** From 25 to 70 s after border B has lost a customer, a host of 0.2.1 refuses it: `this build lacks field 37 of border::Peer`. The patch stops, and resets nothing.
`--resume` fails in the same words after those 70 s.

**Cause.** B has told the other site an age, which 0.2.1 would never take back. The leader takes a refusal for lasting, and offers that host no copy for two minutes.

**Test.** Expected to fail: `tests/interop/test_way_back_with_a_lost_customer.py`.

**Until it is fixed.** Wait two minutes from the refusal, and give the patch `--resume`.
