# A border that was out of reach brings withdrawn routes back, and one that lacks a session outvotes a withdrawal for a minute

Bug BD7. Open. Effect: routing.

**Found by** an independent test of the borders, BD7.

**How it showed.** Border A was out of reach for 15 s. On its return, routers were sent a deleted customer's route again, for 49
s.

**Cause.** A border sends a lost client's stale routes to new sessions as if they were fresh.

**Until it is fixed.** Nothing need be done. The routes go 70 s after the fault.

**Test.** `tests/interop/test_border_brings_back_withdrawn_routes.py`. No fix has been tried.
