# On a site that was short of CPU, a new customer failed over as it started

Bug G385. Fixed. Effect: overload.

**Found by** the simulator, in one seed of six, after unrelated changes had shifted its timing.

**How it showed.** With 37 nodes on one core, one of 1,000 new customers went to its standby gate, though nothing had failed.

**Cause.** A gate starts a first term without a word from its hosts. This one was behind with its socket, so its `Serve` echoed nothing of the owner's.
The owner had counted the gate's silence since its own assignment, when the gate did not know of it and so could not [say that it was busy](starved-gate-meets-its-hosts.md).
It asked for the standby in the round in which it began to serve, and the shadow consented 17 ms later, which is for good.

**Wrong guesses.** That the new comparison of paths had given the gate up; that the gate's first echo was too old to count; and that the link was judged a round late. A trace or a trial fix ruled out each.

**Fix.** The silence of a peer that has never answered begins anew, once, with its first datagram.

**Cost.** A link that works only one way from its start is found up to 125 ms later.

**Test.** `tests/twins/twins_test.cc`: `ASiteThatIsShortOfCpuSettlesAndFailsNothingOver`.
