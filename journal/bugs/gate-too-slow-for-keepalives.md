# A gate that heartbeats and keepalives alone nearly fill loses its sessions under churn

Bug G503c. Open. Effect: overload.

**Found by** the test of [G503b's fix](gate-loses-sessions-despite-back-pressure.md), on slower cores than it is played on.

**How it showed.** `tests/scenarios/files/gates-too-slow-for-bgp.yaml` passes on cores 10 times slower. At 10.5 times, 4 of the seeds 1 to 32 reset sessions with 3a4c58bd, and 1 with abb8d8b6.
At 11 times, 11 of the seeds 1 to 16 did, each 26 to 987 sessions.

**Cause.** Not traced to its end. Credit holds back only what the hosts make. Heartbeats, keepalives and the peers' retransmissions are not held back, and then fill the gate.
In two runs that were read, the sandboxes' hold timers ran out first.

**Until it is fixed.** Give each I/O node's process a core of its own. In these runs it has 0.4% of one.

**Test.** `tests/twins/twins_test.cc`: `GatesThatAreTooSlowForHeartbeatsAndKeepalivesTogetherKeepTheirSessions`.
