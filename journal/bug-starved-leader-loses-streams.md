# A starved leader that has lost its nodes' streams may not get them back

Bug I3. Open.

**How it showed.** `tests/scenarios/files/slow-site.yaml` on one core, in one run of four. The leader stalled for 3.5 s, took all 34 hosts for silent, and
heard none of them in the remaining 35 s. Nothing was placed or moved meanwhile.

**Cause.** By reading, and not proved by a run. A node that hears no leader opens a new stream every 700 ms, and grows patient only once it has been
answered. A handshake takes the leader three rounds, which were 100 to 300 ms each, and it accepts one connection in a round. So it works through
streams that have already been given up.

**Tried.** No fix has been tried yet. The wait could double with each stream that is not answered, and a controller could accept all that wait. The first
would make nodes slower to return after a long partition.

**Test.** Expected to fail: `tests/node/controller_link_test.cc`: `Following.ReachesALeaderThatTakesASecondToAnswerANewStream`.

**Until it is fixed.** Give each controller a core of its own.
