# A customer that keeps its owner busy can hold up the drain of that host

Bug G621. Fixed. Effect: drain.

**Found by** runs of `noisy-neighbour` and `controllers` behind borders, with seed 81932, each on ten cores of a busy machine.

**How it showed.** In `noisy-neighbour`, the customer with a flood of BGP moved only as the flood ended. The drain took 33 and 23 s, against 20. Nobody lost a packet or a session.
In one run of two of `controllers`, a full table was exported anew at each change of its config, and its drain had not ended after 160 s.

**Cause.** An owner waited for its followers for 2 s in all, and then outran them. A follower counted as in step once it had what the owner had when it joined, so handovers were tried and called off.

**Fix.** [Moves converge](../moves-converge.md). [G621b](segments-outrun-a-slow-target.md) was left.

**Test.** `tests/twins/twins_test.cc`: `Twin.AMoveEndsAtItsFirstHandoverThoughTheOwnerIsFasterThanTheTarget`, and `tests/host/feed_test.cc`: `FeedWithTarget.*`.
With the fix switched off, a shorter form of the twin's file had a failed handover, and drained 12 s after its flood had ended. The two first runs were not repeated.
On 32 cores `noisy-neighbour` passed with seed 61202, before the fix and after it.
