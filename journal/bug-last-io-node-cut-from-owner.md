# A customer whose gate has died waits for a fence if no other I/O node reaches its owner

Bug P12. Open.

**How it showed.** In 1 of 5,500 seeds of `perch-sim --ordeal second_fault`. Of three I/O nodes two were lost, the gate last, and the third had been cut
from the owner for 0.6 s. The customer stayed down, and the status asked for a fence of the gate.

**Cause.** A term is dead when its gate or both its hosts have left it, and they say so to the next gate. That one hears neither the gate nor the owner, as in
[Q2](bug-gate-and-host-lost.md). Unlike there, the leader hears the owner.

**Tried.** Such an owner is moved 3 s after the cut, which leaves those seconds. To close them, the owner's word that it has left would have to reach the next
gate by way of the leader, with the expiry of rule 4 carried across two more clocks. That is a new rule of ownership, and was not built.

**Test.** Expected to fail: `tests/sim/better_witness_test.cc`: `LastIoNodeCutFromTheOwner.TakesOverFromADeadGate`.

**Cost.** None known.

**Until it is fixed.** Fence the gate, as `perch status` advises, or give the site a power-status hook. A gate whose process is restarted needs neither.
