# Another site loses an office's routes, if that office is away for 25 s and a border A is lost too

Bug DL3. Open. Effect: routing.

**Found by** drawn faults in two joined sites, in virtual time: 2 seeds of 800. It is what is left of [DL1](bug-crossed-losses-of-borders.md).

**How it shows.** Two outages in a row keep a sandbox from confirming its routes for 25 s, and the second also takes border A of either site. The other site lacks the routes until the sandbox is back.

**Cause.** B passes a lost client's routes outside [for only 25 s](borders-and-the-120-seconds.md). A's stale copy has been dropped by then, because B still had the routes.

**What was tried.** Nothing was built. B would have to tell other sites which of its routes are stale, so that they spare A's copies of those.

**Until it is fixed.** Nothing can be done.

**Test.** `tests/border/drawn_losses_test.cc`, seeds 182 and 773.
