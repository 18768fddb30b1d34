# The announcements of many customers with many switches stall their new gate, and reset other customers' sessions

Bug B47. Open.

**Found by** a tester.

**How it showed.** 48 customers, each with 10 circuits of 100 switches and 2 addresses, ran on 3 I/O nodes, and all nodes shared 4 cores. When a gate was stopped, the new ones took several steps of about 96 ms,
and a bystander with BFD at 3 x 100 ms lost its sessions in 2 runs of 2. One drain of two caused 30 false failovers. With 24 such customers there was no reset.

**Cause.** [B45's fix](bug-announcements-stall-the-gate.md) paces each customer by itself, and lets it send 2,048 copies at once. A failover starts all of a gate's customers together, and the gate makes every copy in the step that reads the frame.

**Tried.** No code; two designs were weighed. Smaller slices only move the limit, as a sandbox does not know how many others change their gate with it, and they prolong every failover of a customer with many switches.
The right place is a queue at the gate, of which each step sends a bounded part. But a frame would then leave some time after the gate had checked its right to send it, and an announcement from a former gate draws the switches back to it.
So each copy must be checked again, and a handover must wait for the queue or drop it. That was too large a change to the path of every failover to make without time to test it.

**Test.** Expected to fail: `tests/sim/announcements_test.cc`, with 24 customers. Copying takes no virtual time, so it counts the copies: 36,000 in 20 ms. One customer is the control.

**Until it is fixed.** Count addresses times switches over the circuits of all of a gate's customers. Trouble was seen at 32,000 for a gate and not at 16,000. Above that, add I/O nodes, or list fewer switches.
