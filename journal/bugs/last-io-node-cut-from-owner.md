# A customer whose gate has died waits for a fence if no other I/O node reaches its owner

Bug P12. Fixed. Effect: outage.

**Found by** a developer, with random seeds of the simulator.

**How it showed.** In 1 of 5,500 seeds of `perch-sim --ordeal second_fault`. Of three I/O nodes two were lost, the gate last, and the third had been cut
from the owner for 0.6 s. The customer stayed down, and the status asked for a fence of the gate.

A tester then found the same wait with processes, when both hosts crashed while the gate was cut from every other I/O node. Gate and standby both lived, and reported to the leader.

**Cause.** A term is dead when its gate or both its hosts have left it, and they say so to the next gate. That one hears neither the gate nor the owner, as in
[Q2](gate-and-host-lost.md). Unlike there, the leader hears the owner. In the second case the hosts may be serving through the standby, so the next gate needs the word of
both gate and standby, and no I/O node hears both.

**Fix.** Once a link has been down for 1.5 s, `LeaveRequest` and `LeaveAck` go by way of the leader too, which passes them on for a customer that is not served.
That was first thought to need a new rule, to carry the expiry across two more clocks. It needs none: each such time is one that remains, and is counted from the signal's arrival, and the model already lets any signal be late.
A host whose gate has long been silent now also leaves for a gate that it does not hear, if another host is to be the owner. Silence on both paths still proves nothing.

**Test.** `tests/sim/better_witness_test.cc`: `LastIoNodeCutFromTheOwner.*` and `BetterWitness.IsNotNeededWhenBothHostsAreLostAndTheGateReachesNoOtherIoNode`. The case has not been shown again on processes.

**Cost.** A new field in reports and a new order, which older nodes skip. The leader names such a term only after 3 s, so the sessions may have been reset by then.
