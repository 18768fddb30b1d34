# A multihop session on its backup circuit falls to a blind flood of SYNs

Bug GD15. Open. Effect: routing.

**Found by** an independent test of the guards, GD15.

**How it showed.** A multihop session on its backup circuit expired under 4,000 SYNs a second.

**Cause.** The sandbox names the session by the circuit of `local_address`, and the gate by the circuit of arrival.

**Until it is fixed.** Raise the customer's `control_pps`.

**Test.** `tests/interop/test_multihop_flood_on_the_backup_circuit.py`. No fix has been tried.
