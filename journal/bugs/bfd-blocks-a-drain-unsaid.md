# A drain that BFD allowed no handover did not say so within two minutes

Bug P9. Fixed. Effect: status.

**Found by** a developer, with random seeds of the simulator.

**How it showed.** In about one seed of 600 of `perch-sim --ordeal hard_drains`, with BFD at 3 x 10 ms and slow handovers. The drain stayed `draining`.

**Cause.** A drain was blocked only while a move was under way to a node where four handovers had failed. But after each failure the customer is put
back on its old members, which takes a handover too and so took most of the time, with no move in sight.

**Fix.** A minute after BFD first ended a handover, a customer that is still on the node blocks the drain with that reason. The tries go on.

**Test.** `tests/sim/long_handover_test.cc`: `FastBfdAmongManyHosts.BlocksADrainInAMinute`.

**Cost.** None known.
