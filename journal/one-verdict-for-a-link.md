# One verdict for a link between nodes

Topic: failures. A node tells the leader one verdict for each link, in the words that are used for switches, and tells it at once only when that changes. Heartbeats keep their rate, as groups have already bounded their number.

## The problem

A report had five lists about the same links: `heard`, `unmet`, `unmeasured`, `peer_grades` and `silences`. The leader kept each, and seven of its functions combined them in their own ways. `unmet` meant two things.
A node also sent a report within 2 ms of every change of a peer's liveness. A busy peer is doubted and heard again dozens of times a second, which the report did not even show. So a busy host made all its gates and the leader busier.

## What was decided

`Fabric::verdict` gives `up`, `slow`, `lossy`, `down` or `gone`, by the same function as for a switch. Links that are heard are one list, and the others another, with the lengths of their silences, by which repairs go.
That removed three of the five lists from the report and from the leader. It removed no timer.

The rules of ownership still read a link's silence to the millisecond. A stand-in begins at 30 ms, a failover at 50 and a promotion at a time that each customer's BFD sets, and five words cannot say that.
For the same reason busy notices, `StarvationWatch` and the spells of heavy loss stay: each has tests of a fault that BFD at 3 x 100 ms survives only by it.

## Cheaper heartbeats, weighed and not built

| | |
| --- | --- |
| Slower for all | A lease is seven heartbeats and a failover waits for it, so every silent gate would cost as much more. |
| Slower between a standby and the hosts, which renews no lease | Within a [group](placement-groups.md) every pair also has a customer for which it is gate and host. Only links across groups would gain, two of each customer's five. |
| None while bundles flow | That is so already. |

An idle I/O node among 27, with 34 hosts, 1,000 switches and `linger_us: 8000`, sends 1,120 datagrams a second, probes included. With 4,000 switches it takes 0.07 of a core. That is one run of 8 s each, on four shared cores.
The site of twice the size did not start on those, so `watch_growth` was measured only [later](benchmarks-of-release-0-2.md): 1.12 and 1.08.
