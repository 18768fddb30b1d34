# A customer that keeps its owner busy can hold up the drain of that host

Bug G621. Open. Effect: drain.

**Found by** runs of `noisy-neighbour` and `controllers` behind borders, with seed 81932, each on ten cores of a busy machine.

**How it shows.** In `noisy-neighbour`, the customer with a flood of BGP moved only as the flood ended. The drain took 33 and 23 s, against 20. Nobody lost a packet or a session.
In one run of two of `controllers`, a full table was exported anew at each change of its config, and its drain had not ended after 160 s. That run lost 3 packets.

**Cause.** From the logs and the code: an owner waits for its followers for 2 s in all, and then outruns them. The host that is drained has ever more time for it, and its target ever less.
A follower counts as in step once it has what the owner had when it joined, so handovers are tried and called off.

**Considered, not tried.** Letting an owner wait for its successor without limit. A target that crawls would then set the pace of that customer's routing, which [the limit](overload.md) is there to prevent.

**Until it is fixed.** Wait for the work to end, or `perch disable` the router that floods.

**Test.** `tests/scenarios/test_failing_scenarios.py`, with `-k noisy-neighbour`.
