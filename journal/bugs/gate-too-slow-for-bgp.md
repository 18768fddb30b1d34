# A gate that is too slow for its control traffic alone loses its sessions

Bug G503. Fixed. Effect: overload.

**Found by** `large-site.yaml`, and then in the simulator.

**How it showed.** Gates are slowed for 15 s while each route change goes to 30 peers in standard VXLAN. There is no gentle decline: on cores 6 times slower no session is reset, at 7 times half of them, and at 8 times all 1,200.

**Cause.** Nothing tells the hosts to make fewer segments. What waits for over 100 ms is sent again, by both ends, and keepalives wait behind it.

**Tried.** Sessions reset, in one deterministic run each. The patches are in `experiments/too_many_segments`.

| | 7 times slower | 8 times |
| --- | --- | --- |
| nothing | 600 | 1,200 |
| reading control for as long as the rest of the round took, as a real node does and the simulator's does not | 600 | 1,200 |
| reading as many control datagrams as were sent | 594 | 1,200 |
| that, and dropping all but 256, 32 or no segments of a round while the fabric's queue is 20 ms long | 1,163; 1,182; 1,200 | 1,200 |

Reading more only moves the queue to the fabric. With shedding, one of three real cold starts of 75,000 sessions also had 66 expired hold timers, where four without it had none.

**Fixed in part.** Back pressure. A host knows by the gate's echo which of its segments are unread (a window, since replaced by credit). While more than eight are, and have waited for 15 ms,
its sandboxes read no UPDATEs. So many changes share each segment, and TCP slows the peers. Timers go on, and so do keepalives and BFD.

| the window closes at | a sandbox works anyway after | sessions reset in the test |
| --- | --- | --- |
| 32 segments and 40 ms | 2 s | 1,200 |
| 8 segments and 10 ms, or 15 ms | 6 s | 0 |

With the wider window, retransmissions began before the brake did, and then kept the gate full by themselves. That [still happened](gate-loses-sessions-despite-back-pressure.md)
with many seeds. Borders and recovering sandboxes are not held back, as they have deadlines. Nor is a host whose own rounds are slow: it took its own lateness for
the gate's, which `tests/sim/slow_host_test.cc` showed.

**Test.** `tests/twins/twins_test.cc`: `GatesThatAreTooSlowForTheChurnKeepTheirSessions`.

**Cost.** While a gate stays behind, its customers' routing gets as little as one slice in 6 s.
