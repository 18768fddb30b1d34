# A gate that is too slow for its control traffic alone loses its sessions

Bug G503. Open. Effect: overload.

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

What is left to try is back pressure: an owner that reads no UPDATEs while its gate is behind would merge many changes into each segment.

**Test.** Expected to fail: `tests/twins/twins_test.cc`: `GatesThatAreTooSlowForTheChurnKeepTheirSessions`.

**Until it is fixed.** Have enough I/O nodes that each one's main thread stays under half a core, so that it can take on a lost node's sessions.
