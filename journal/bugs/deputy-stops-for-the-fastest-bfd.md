# A gate that gets no CPU stops its kernel for all customers when a BFD session that the kernel cannot answer needs a failover

Bug G413b. Open. Effect: overload.

**Found by** the design of [G413's fix](stalled-gate-stops-its-kernel.md).

**How it showed.** In the simulator, a gate's thread was starved for 700 ms just after its standby's had been, so it was not replaced. Packets waited for the second half of that.

**Cause.** One renewal serves all the customers of a link, and a failover must wait it out. So the kernel stops after about 0.1 s if any customer has BFD at 3 x 100 ms, and 0.37 s at 3 x 300 ms.
The customers that do not fail over then wait for the thread, for up to 3 s, and lose what its socket does not hold.

**Tried.** [The kernel now answers BFD](../bfd-at-the-gate.md) while the thread is late, so the deputy goes on and nobody fails over. That mends it for a gate all of whose sessions the kernel can answer.
It cannot answer a border's, one with a multiplier below 3, or one whose router sends less often than the gate or by another way. One of those, or BFD beside a hold time under 6 s, brings the bug back, at its own timers.
That would take a second series of renewals on each link, with generations of its own, which was not built.

**Until it is fixed.** Give the I/O node's process a core that takes no interrupts of the card.

**Test.** `tests/sim/starved_gate_test.cc`: `DelaysNoPacketIfItIsNotReplaced`, and `ThatItsKernelCannotAnswerDelaysNoPacketIfItIsNotReplaced`, which is expected to fail. On real processes, `tests/interop/test_starved_gate.py`.
