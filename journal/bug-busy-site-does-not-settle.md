# A fleet that is short of CPU goes on failing over, and does not settle

Bug L8. Open.

**How it showed.** `scenarios/fleet-on-one-machine.yaml` never settled: 171,817 failovers and 46,253 repairs with no fault. One of its sites
on one core failed over likewise.

**Cause.** A gate has the most to do, so it waits longest for its share of a busy core: rounds of 4 ms took 180. Its heartbeats waited with it. Four loops followed from that.

1. Its hosts turned to the standby, which then was the busier one. The leader made the first gate the new standby, and it all went back.
2. With failovers out of the way, the site still stopped converging. Whenever a host had not heard its gate for 50 ms, each of its sandboxes resumed: it journalled that, and sent again all that was unacknowledged, to the gate that had yet to read it.
3. Whenever one host was doubted or heard again, a gate attended to all its customers.
4. A term that a slow gate had not started within 3 s was replaced by another, which was more orders for it to read.

**Tried.** Liveness no longer depends on load. A second thread with nothing else to do says that the first is busy, for as long as that is runnable, late and getting through its rounds
([docs/overload.md](../docs/overload.md)). A host then takes its gate for heard, so neither of the first two loops starts. A gate attends only to the customers of the peer that changed. The leader waits for a term whose members say that they are short of CPU.

To read orders while catching up on the fabric made it worse: the gate fell seconds behind its heartbeats.
Longer or adaptive timeouts were not tried again: they slow down every real failover, and the first long wait still looks like death.

Three of the fleet's sites on seven cores now converge in under 40 s, with no failover and no repair. They have not passed the rest of that scenario: on a machine that was otherwise
full, patching filled the cores, and packets were lost. A starved gate can still be taken for dead once, as it first meets its hosts: see [Z1](bug-starved-gate-meets-its-hosts.md).

The whole scenario still fails. With seed 178894 on 26 cores, at a load of 440, all 900,000 sessions and their routes came up, but time 0 was never reached. In four
minutes there were 10 repairs and 34,837 failovers: 18,516 for a path to a switch that lost packets, 3,715 for one that was lost, and 12,606 for a silent gate. The leaders
changed 95 times. The lab's switches starve too, and a gate gives up a path whose loss its standby has not yet seen. That is to be mended next; the silences are not traced.

**Test.** Expected to fail: `tests/sim/lossy_link_test.cc`: `ASwitchThatFaltersForEveryNodeMovesNoGate`. These pass: `tests/node/fabric_busy_test.cc`; `tests/runtime/deputy_test.cc`; `tests/controller/overload_test.cc`: `ATermIsNotReplacedWhileItsGateIsShortOfCpu`.

**Cost.** A node that alone is kept from its core is waited for, for up to 3 s, where it used to be replaced. One that falls silent while it is late is given 125 ms and not 50. A thread in each host and I/O node, and
a system call about once a heartbeat. The fabric has a new kind of datagram, `busy`.

**Until it is fixed.** Give each node a core of its own.
