# After `bfd` is taken off a neighbour but not off its router, an outage of 5 s still resets the session once

Bug YF2. Open. Effect: routing.

**Found by** an independent test of the fixes to circuits, YF2.

**How it showed.** BIRD ended BGP as soon as the line was back.

**Cause.** Perch's end of the idle BFD session expires by the router's multiplier, and the router takes that for a failure.

**Until it is fixed.** Take BFD off the router too.

**Test.** `tests/interop/test_bfd_that_is_off_resets.py`. No fix has been tried.
