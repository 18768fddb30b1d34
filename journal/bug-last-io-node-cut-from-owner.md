# A customer whose gate has died waits for a fence if no other I/O node reaches its owner

Bug P12. Open. Effect: outage.

**Found by** a developer, with random seeds of the simulator.

**How it showed.** In 1 of 5,500 seeds of `perch-sim --ordeal second_fault`. Of three I/O nodes two were lost, the gate last, and the third had been cut
from the owner for 0.6 s. The customer stayed down, and the status asked for a fence of the gate.

A tester then found the same wait with processes, when both hosts crashed while the gate was cut from every other I/O node. Gate and standby both lived, and reported to the leader.

**Cause.** A term is dead when its gate or both its hosts have left it, and they say so to the next gate. That one hears neither the gate nor the owner, as in
[Q2](bug-gate-and-host-lost.md). Unlike there, the leader hears the owner. In the second case the hosts may be serving through the standby, so the next gate needs the word of
both gate and standby, and no I/O node hears both.

**Tried.** Such an owner is moved 3 s after the cut, which leaves those seconds. To close them, the owner's word that it has left would have to reach the next
gate by way of the leader, with the expiry of rule 4 carried across two more clocks. That is a new rule of ownership, and was not built. The second case needs it too: two terms in turn, one at each side of the cut,
do not help, since each gate gathers its own evidence and the second would have to hear the first.

**Test.** Expected to fail: `tests/sim/better_witness_test.cc`: `LastIoNodeCutFromTheOwner.TakesOverFromADeadGate`, `BetterWitness.IsNotNeededWhenBothHostsAreLostAndTheGateReachesNoOtherIoNode`.

**Cost.** None known.

**Until it is fixed.** Fence the gate, as `perch status` advises, or give the site a power-status hook. A gate whose process is restarted needs neither. The same wait follows if both hosts are lost while the gate reaches no other I/O node: restart or fence the hosts, or mend a link.
