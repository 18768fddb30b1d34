# The announcements of many customers with many switches stall their new gate, and reset other customers' sessions

Bug B47. Fixed. Effect: routing.

**Found by** a tester.

**How it showed.** 48 customers, each with 10 circuits of 100 switches and 2 addresses, ran on 3 I/O nodes, and all nodes shared 4 cores. When a gate was stopped, the new ones took several steps of about 96 ms,
and a bystander with BFD at 3 x 100 ms lost its sessions in 2 runs of 2. One drain of two caused 30 false failovers. With 24 such customers there was no reset.

**Cause.** [B45's fix](announcements-stall-the-gate.md) paces each customer by itself, and lets it send 2,048 copies at once. A failover starts all of a gate's customers together, and the gate makes every copy in the step that reads the frame.

**Fix.** A gate makes the copies of broadcasts for circuits of over 4 switches at 200,000 a second, and about 1,000 at once (`io/datapath/broadcasts.h`). The rest wait, the customers take turns, and the repeat of a frame that still waits takes no second place.
When its turn comes a frame is fenced again, by its sender, its epoch, its bundle's expiry and the circuit as it then is. So a gate that has left drops what it holds, and no handover waits.

**Test.** `tests/sim/announcements_test.cc`, with 24 customers. Copying takes no virtual time, so it counts the copies, which were 36,000 in 20 ms. It also checks that every switch hears every address, and that a paused gate sends none that has expired.
In one run of the tester's case no session was reset, the drain caused no failover, and the bystanders' longest gap was 66 ms.

**Cost.** After a failover, the last switch hears of the new gate 5 ms later for each 1,000 copies of all the customers that moved. A request for a neighbour on such a circuit waits behind its own customer's announcements.
What has waited for 750 ms since its last repeat is dropped as `expired`, which takes some 150,000 copies. If the owner changes meanwhile, only the later repeats are sent.
At first some circuits could so miss every announcement ([B51](late-circuits-are-not-announced.md)), and at extreme sizes they still can ([B52](announcements-run-out.md)).
