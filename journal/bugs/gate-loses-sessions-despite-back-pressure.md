# A gate that is too slow for its BGP can still lose its sessions

Bug G503b. Fixed. Effect: overload.

**Found by** the test of [G503's fix](gate-too-slow-for-bgp.md), after other changes had shifted its timing.

**How it showed.** Its seed reset 8 sessions. Of the seeds 1 to 50, 19 reset some, and up to 1,151 of 1,200.

**Cause.** In the run that was traced, the gate's control queue waited over 0.75 s, so the peers' segments were dropped unread. Its fabric's queue was mostly empty, and that is the one by which hosts hold back.
By reading, each opening of the window also lets all sandboxes send at once, as segments count only when they leave. That is enough to start retransmissions, which nothing holds back.

**Tried.** Each of these moves some of the wait to the fabric. None was kept.

| | seeds that reset sessions |
| --- | --- |
| nothing | 19 of 50 |
| reading control until it is as fresh as the fabric, for up to 40 ms | 15 of 50 |
| the same for up to 1 s | 9 of 20 |
| for 40 ms, and for as long as the rest of the round took, as a real node does | 13 of 50 |

**Fix.** Hosts make segments against [their gate's credit](../../src/node/README.md#credit), which replaces the window. `spec/credit.pml` came first, and showed only that the queue is bounded if TCP repeats nothing.
The simulator showed the rest. Each row adds to the one above, and the third on are with hosts that run by ticks.

| | seeds that reset sessions | what the trace showed |
| --- | --- | --- |
| credit, withheld at the end of a round | 12 of 12 | A gate that catches up has rounds of 340 ms, in which it sends nothing. |
| a long round passes on what it has, and withholds credit | 12 of 12 | Control from before the sorting lay in the data queue for 1.6 s. |
| catching up reads that too | 13 of 16 | Both ends' retransmissions keep the gate full by themselves. |
| a segment is repeated once a second at most | 9 of 16 | After 6 s all sandboxes took their one slice without credit, together. |
| one such slice for each link | 10 of 20 | TCP repeats once a second anyway. Half of the gate's time goes to heartbeats. |
| the notice names the gate's delay, and repeats wait for three times that | 0 of 20 | In one, a sandbox had no slice for over 9 s, and a packet went by a withdrawn route. |
| each sandbox has its slice in 6 s again, at a phase of its own | 1 of 104 | On cores 10.5 times slower, and not 10, 15 of 32. Hosts send the gate 150 datagrams a second each. |
| while credit is withheld, segments go with the heartbeats | 0 of 52 | 3 of 32 on those slower cores. |

To keep stale control for 2.25 s and not 0.75 changed nothing. There is still [a cliff, which is open](gate-too-slow-for-keepalives.md): on cores 11 times slower, 19 of 20 seeds reset sessions before the last row. Heartbeats and keepalives then fill the gate.
At 10.5 times, 4 of the seeds 1 to 32 reset sessions with 3a4c58bd. In the two that were read, the sandboxes' hold timers ran out first, 8 or 9 s into the overload, so it is the peers' segments that do not get through. The gates then have 0.4% of a core.

**Test.** `tests/twins/twins_test.cc`: `GatesThatAreTooSlowForTheChurnKeepTheirSessions`; `tests/node/credit_test.cc`; `tests/host/repeat_filter_test.cc`.

**Cost.** While a gate stays behind, its customers' routing gets one slice in 6 s. It would be better to go on reading UPDATEs and only to write none, but a slice does both. A segment that is truly lost meanwhile is repeated up to 3 s later. A gate of release 0.2.1 withholds nothing, and its hosts are then held only by its echo.
