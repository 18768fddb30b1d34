# Packets were lost for 0.3 ms when a gate that had stalled in a move woke

Bug G605. Fixed. Effect: routing.

**Found by** the simulator, with borders: seed 350 of `stalls`.

**How it showed.** The next gate was paused for 53 ms in a handover. It woke and began its term just after the old gate had claimed the customer back.

**Cause.** A gate to which a customer is coming back from another dropped its frames, as they may be flooded copies of what the other has forwarded. But here the switch had never left it.

**Fix.** It holds them, unless that switch is known to flood.

**Test.** `tests/sim/stalled_next_gate_test.cc`.

**Cost.** None.
