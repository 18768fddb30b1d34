# Going back to 0.2.0 resets a session whose `bfd` was taken off the neighbour but not off its router

Bug YF3. Open. Effect: routing.

**Found by** an independent test of the fixes to circuits, YF3.

**How it showed.** The patch stopped at the first host, for that reset.

**Cause.** 0.2.0 ends the idle BFD session with AdminDown, which BIRD takes for a failure.

**Until it is fixed.** Take BFD off such routers before you go back.

**Test.** `tests/interop/test_rollback_after_bfd_is_taken_off.py`. No fix has been tried.
