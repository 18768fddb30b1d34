# Behind a switch that floods unicast, a gate's third move in quick succession can duplicate a packet

Bug G622. Open. Effect: drain.

**Found by** a run of the tests on a crowded machine.

**How it shows.** A gate moved to and fro twice a second, and one ping of 770 came twice. Under heavy load that happened in 4 runs of about 70. None was lost.
In virtual time, with 3 ms between the two I/O nodes, each move from the third on duplicates 3 ms of packets.

**Cause.** Not fully traced. The duplicated frames arrive after one gate has left and before the other, which still relays from its own turn, has heard so. Each then has a copy to pass on, and the filter's count begins anew between them.

**Until it is fixed.** Leave MAC learning on, or leave 15 s between a customer's moves.

**Test.** `FloodedMovesToAndFro.NorDoThree`. `test_a_switch_follows_the_gate_without_loss_or_duplicates[always_floods]` is marked for up to two duplicates with no loss.
