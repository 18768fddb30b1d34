# After a customer's loop of 2 s between two EVPN leaves, the documented remedy leaves the circuit dark, and the status turns `healthy`

Bug CT5. Fixed. Effect: routing.

**Found by** an independent test of the circuits, CT5.

**How it showed.** After a loop of 2 s between two leaves, the gate was moved as advised. No leaf followed it, and the circuit
stayed dark.

**Cause.** A gate's mobility sequence is its epoch, which the leaves had outbid. The next gate knows of no rival.

**Fix.** A new gate gets above every route that it has heard for the address (`src/io/handover/mac_sequence.h`). A running gate outbids a leaf after 10 s, and then once a minute at most, so no move is needed any more.

**Tried.** On paper: one more than the highest, as in RFC 7432. A gate that has been replaced unawares could then beat its successor. An offset to the epoch was built, and [shut out the last release](old-standby-after-an-outbid.md). The epoch itself now rises.

**Test.** `tests/node/evpn_test.cc`: the three whose names begin with `AGate`; `tests/interop/test_evpn_conflict_outlasts_the_move.py`.

**Cost.** One new field each in a gate's report and in its orders.
