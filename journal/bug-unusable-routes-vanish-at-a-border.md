# Behind borders, another PE's route with two labels or an IPv6 next hop is listed nowhere

Bug BD19. Open. Effect: status.

**Found by** an independent test of the borders, BD19.

**How it showed.** Another PE's routes with two labels or an IPv6 next hop were in no listing.

**Cause.** A border takes such routes as withdrawn.

**Until it is fixed.** Look for the route at the reflector.

**Test.** `tests/interop/test_unusable_routes_vanish_at_a_border.py`. No fix has been tried.
