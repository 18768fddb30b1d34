# A route that was held back when its sandbox moved to the last release never arrived

Bug XD4. Fixed. Effect: routing.

**Found by** an independent test of the borders' fixes, XD4. It came with [the fix for LD7](route-goes-back-in-time.md), and was never released.

**How it showed.** A sandbox moved to a host of the last release while a new route waited for the other border's copy. The customer's router still lacked it after 140 s.

**Cause.** That release reads such a copy as filtered, knows nothing of the hold's end, and had no reason to import it again.

**Fix.** A ledger that may have holds is saved as if it were about to revisit both borders' paths. An advisory field has its true upkeep, which this build restores.
A withdrawn copy that stands in has a mark in its source by which the last release then filters it.
A critical field was tried first, for stand-ins: the last release would then have refused moves and checkpoints in plain use.

**Test.** `BorderPair.OnlyAReleaseThatKnowsNoHoldsRevisitsTheBordersOfACopy`, and `tests/interop/test_way_back_keeps_a_route_filtered.py`.

**Cost.** One advisory field. The last release walks such a table once, and lists a former stand-in as filtered until its border sends the route again or loses its session.
