# Behind a switch that floods unicast, an I/O node's drain is sometimes blocked

Bug PF5. Fixed. Effect: drain.

**Found by** an independent check of the promises, PF5.

**How it showed.** After 10 s a drain or a patch said that the switch "still sends its packets to this node". It was never seen with a switch that learns.

**Cause.** The customer had moved twice within a second. The first gate relayed to the second, and that to the third. The third told the second that the switch floods, and nobody told the first.
So it took the flooded frames for a switch that had not followed. It escaped only if it had a seat in the last term, and so relayed to the third gate itself. The first guess, too few matching samples, was wrong.

**Fix.** A gate that has left, and knows that a switch has flooded since, tells any gate that relays that switch's frames to it (`io/datapath/inbound_learning.cc`).

**Test.** `FloodedRelayOfTwoMoves.EndsThoughTheCustomerMovesOnAtOnce`, of which two cases in six failed, and `tests/interop/test_flooding_switch_blocks_a_drain.py`.

**Cost.** Five small records a second for each port, while such a relay lasts. 0.2.0 knows the record.
