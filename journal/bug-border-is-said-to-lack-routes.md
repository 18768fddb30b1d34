# An almost empty border that has every route is said to have dropped some, with advice to raise its memory

Bug BD20. Open. Effect: status.

**Found by** an independent test of the borders, BD20.

**How it showed.** With two routes in all, the status said for 30 s that border B had dropped routes.

**Cause.** A target that is imported again counts as lacking, even if the peer has RT constraint and sends its routes anew.

**Until it is fixed.** Ignore that problem for 30 s after a change of import targets.

**Test.** `tests/interop/test_border_is_said_to_lack_routes.py`. No fix has been tried.
