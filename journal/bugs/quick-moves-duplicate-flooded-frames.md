# Behind a switch that floods unicast, a gate's third move in quick succession could duplicate a packet

Bug G622. Fixed. Effect: drain.

**Found by** a run of the tests on a crowded machine.

**How it showed.** A gate moved to and fro twice a second, and one ping of 770 came twice. Under heavy load that happened in 4 runs of about 70.
In virtual time, with 3 ms between the two I/O nodes, each move from the third on duplicated 3 ms of packets.

**Cause.** The owner can tell the next gate of a handover before the old gate's word arrives. A node that still relayed from its own last turn then kept the frames that came directly, for their order's sake, and later forwarded them beside the old gate's copies.
The first guess, that both gates relay a frame to each other, was wrong: the filter pairs those up.

**Fix.** A node keeps such frames only once it is the gate.

**Test.** `FloodedMovesToAndFro`. `test_a_switch_follows_the_gate_without_loss_or_duplicates` allows no duplicate again.

**Cost.** None.
