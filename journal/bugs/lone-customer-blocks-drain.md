# A switch that is probed through only one customer can hold up the drain of that customer's gate

Bug U10. Open. Effect: drain.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** The only customer behind a switch answers the probes of its gate and of no other I/O node. The drain of that gate is
`blocked`, and says that the others cannot reach the switch. The only customer that needs the largest MTU there can do the same by ignoring
padded probes.

**Cause.** The site sees exactly what it sees when the other nodes have really lost that switch: their probes go unanswered, and no other
traffic passes between them and it.

**Tried.** No rule can serve both cases, as their inputs are the same. If the drain goes on, a customer behind a real fault is cut off by a
drain that was called safe, which is K6 and the worse bug. Probes cannot be made anonymous, as the switch must learn a separate address for
each node. A trial move would tell the two apart, but behind a real fault it loses the customer's packets for longer than a planned move
may. Wherever another customer can check the word, [it is checked](probe-answers-block-drain.md).

**Test.** Expected to fail: `tests/sim/selective_answers_test.cc`: `LoneCustomer.BehindItsSwitchBlocksNoDrainByItsAnswers`.

**Until it is fixed.** Check the path at the switch itself. If it is sound, stop the drained I/O node: its standby takes the customer over.
