# Behind a switch that floods unicast, an I/O node's drain is sometimes blocked

Bug PF5. Open. Effect: drain.

**Found by** an independent check of the promises, PF5.

**How it showed.** After 10 s a drain or a patch said that the switch "still sends its packets to this node". It was never seen with a switch that learns.

**Cause.** Not traced. The new gate needs three matching samples in a row before it tells the old one of the flooding (`io/datapath/inbound_learning.cc`), and may not get them.

**Until it is fixed.** Leave MAC learning on.

**Test.** `tests/interop/test_flooding_switch_blocks_a_drain.py`, which shows it only in some runs. No fix has been tried.
