# A replaced gate that wakes from a pause can send a large late batch, and its customer then loses packets

Bug LD9b. Open. Effect: routing.

**Found by** an independent test under load, with [LD9](bug-lab-convicts-the-allowed-late-batch.md).

**How it showed.** A gate with 40,000 packets a second was paused 60 times, for 2.5 s. Six wakings had late frames, and each lost 6 to 98 packets. The other 54 lost none.
At 120,000 packets a second, four of nine late batches were over the 64 frames that the lab allows, and the largest had 155.

**Cause.** `wire::Batcher` holds up to 1,024 datagrams behind one reading of the clock. The loss was not traced. Probably the late frames turn the switch back to the old gate, which relays nothing, until the new one next sends to that port.

**Tried.** No fix. Smaller batches would not end the loss, as one frame turns a switch. The old gate would have to relay, as one that has handed over does.

**Until it is fixed.** Kill an I/O node that has hung, and do not let it resume.

**Test.** `tests/interop/test_paused_gates_late_batch.py`.
