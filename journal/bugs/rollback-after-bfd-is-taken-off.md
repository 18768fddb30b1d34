# Going back to 0.2.0 resets a session whose `bfd` was taken off the neighbour but not off its router

Bug YF3. Obsolete. Effect: routing.

**Found by** an independent test of the fixes to circuits, YF3.

**How it showed.** The patch stopped at the first host, for that reset.

**Cause.** 0.2.0 ends the idle BFD session with AdminDown, which BIRD takes for a failure.

**Outcome.** The cause is in 0.2.0, from which [no later release than 0.2.1 takes over](../one-release-back.md). It remains a hazard of the step between those two.

**In that step.** Take BFD off such routers before you go back.

**Test.** `tests/interop/test_rollback_after_bfd_is_taken_off.py`. No fix has been tried.
