# A multihop session on its backup circuit falls to a blind flood of SYNs

Bug GD15. Fixed. Effect: routing.

**Found by** an independent test of the guards, GD15.

**How it showed.** A multihop session on its backup circuit expired under 4,000 SYNs a second.

**Cause.** The sandbox names the session by the circuit of `local_address`, and the gate by the circuit of arrival.

**Fix.** The gate looks a segment up under the circuit that has its destination, if that is our end of a multihop session. The digests are as they were, so old and new nodes agree.

**Test.** `MultihopAtTheGate.ItsSegmentsPassAFloodFromItsAddress`, and `tests/interop/test_multihop_flood_on_the_backup_circuit.py`.

**Cost.** None.
