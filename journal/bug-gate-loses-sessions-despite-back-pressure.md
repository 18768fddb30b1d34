# A gate that is too slow for its BGP can still lose its sessions

Bug G503b. Open. Effect: overload.

**Found by** the test of [G503's fix](bug-gate-too-slow-for-bgp.md), after other changes had shifted its timing.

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

What is left to try is to count segments as they are made, and to hold back retransmissions while the gate is behind.

**Until it is fixed.** Give I/O nodes cores of their own.

**Test.** Expected to fail: `tests/twins/twins_test.cc`: `GatesThatAreTooSlowForTheChurnKeepTheirSessions`.
