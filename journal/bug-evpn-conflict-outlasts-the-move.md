# After a customer's loop of 2 s between two EVPN leaves, the documented remedy leaves the circuit dark, and the status turns `healthy`

Bug CT5. Open. Effect: routing.

**Found by** an independent test of the circuits, CT5.

**How it showed.** After a loop of 2 s between two leaves, the gate was moved as advised. No leaf followed it, and the circuit
stayed dark.

**Cause.** A gate's mobility sequence is its epoch, which the leaves had outbid. The next gate knows of no rival.

**Until it is fixed.** Clear the sandbox's MAC address at the leaves too.

**Test.** `tests/interop/test_evpn_conflict_outlasts_the_move.py`. No fix has been tried.
