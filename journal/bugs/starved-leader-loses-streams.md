# A starved leader that had lost its nodes' streams did not get them back

Bug I3. Fixed. Effect: overload.

**Found by** a developer, with the project's own tests and scenarios.

**How it showed.** `tests/scenarios/files/slow-site.yaml` on one core, in one run of four. The leader stalled for 3.5 s, took all 34 hosts for silent, and
heard none of them in the remaining 35 s. Nothing was placed or moved meanwhile.

**Cause.** A node that heard no leader opened a new stream every 700 ms, and grew patient only once it had been answered. A handshake takes the leader
three rounds, which were 100 to 300 ms each, and it accepted one connection in a round. So it worked through streams that had already been given up.

**Fix.** A stream that the controller's machine has taken, and that the controller has not answered, is given twice as long as the last, up to 11 s. One that
was not taken is tried again as often as ever, so a node is no slower to return after a partition. A node accepts up to 64 connections in a round, and spends no handshake on a
caller that has hung up.

**Test.** `tests/node/controller_link_test.cc`: `ReachesALeaderThatTakesASecondToAnswerANewStream`, `TriesAsOftenAsEverThroughAPartition`, `ForgetsThatALeaderWasSlowOnceItHasBeenSteady`;
`tests/runtime/event_loop_test.cc`: `MeetsManyCallersInAFewRoundsThoughOthersGaveUpAheadOfThem`.

**Cost.** If a partition begins while a node waits for such a stream, the node returns by TCP's retransmission, or when TCP gives up after 4 to 5 s, and not within 700 ms.
