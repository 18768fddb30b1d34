# A border that had missed one brief route was not enough when the other lost its reflector

Bug XD2. Fixed. Effect: routing.

**Found by** an independent test of the borders' fixes, XD2. It came with [the fix for LD7](route-goes-back-in-time.md), and was never released.

**How it showed.** Border B missed a route that lived for 0.3 s, and later A's reflector shut down. A route that B had just changed was withdrawn for 8.7 s. One that changed every 6 s had not come after 30 s.
A new one took 9.2 s, though B had been ahead for 130 s.

**Cause.** The first two are [XD1's](healthy-borders-routes-stay-hidden.md). For the third, B's newer copy was in doubt, so A seemed to leave a state that B never had, which renewed B's lag.

**Fix.** A border that only comes to the copy which the other has in doubt does not take that one to lag.

**Test.** `ACopyInDoubtTakesOverWithNoGap`, `ARouteThatKeepsChangingWaitsNoLongerThanAnother` and `OneThatIsAheadCeasesToLag` in `tests/routing/border_pair_test.cc`; `tests/interop/test_faster_border_is_taken_to_lag.py`.

**Cost.** None. A lagging border that gets two states ahead still cannot be told from one that is behind, so its lag is renewed, and a new route that only it has waits 10 s.
