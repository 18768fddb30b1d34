# Taking `bfd` off a neighbour resets its session with BIRD or FRR

Bug KN69. Open. Effect: routing.

**Found by** a reading of the project's own records, KN69.

**How it showed.** With BIRD, which kept BFD configured. FRR did the same in [an earlier test](bug-bfd-removal-resets.md), after which only the manual was changed.

**Cause.** They take AdminDown for a failure.

**Until it is fixed.** Turn it off at a quiet time.

**Test.** `tests/interop/test_bfd_removal_resets.py`. No fix has been tried.
