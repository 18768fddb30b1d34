# A replaced gate that woke from a pause could send a large late batch, and its customer then lost packets

Bug LD9b. Fixed. Effect: routing.

**Found by** an independent test under load, with [LD9](lab-convicts-the-allowed-late-batch.md).

**How it showed.** A gate with 40,000 packets a second was paused 60 times, for 2.5 s. Six wakings had late frames, and each lost 6 to 98 packets. The other 54 lost none.
At 120,000 packets a second, four of nine late batches were over the 64 frames that the lab allows, and the largest had 155.

**Cause.** Up to 1,024 datagrams left behind one reading of the clock. They turn the switch back to the old gate. That does relay, but until it is next polled it drops all that comes from outside as having waited out the pause, and so the new frames too.
The first guess, that it relays nothing, was wrong.

**Fix.** The clock is read before each 64 datagrams. That alone left losses in four of seven late batches. And frames that have just come wait for the node's next round, by when it knows that it has been replaced.

**Test.** `EgressTest.SendsAtMost64DatagramsLate`, `PausedNode`, `LateBatch` for the relay, and `tests/interop/test_paused_gates_late_batch.py`.

**Cost.** A system call for each 64 datagrams.
