# If one peer of the borders is down, a second restart 90 s after the first withdraws all of the site's routes from the backbone

Bug RV2. Open. Effect: routing.

**Found by** an independent test of recoveries, RV2.

**How it showed.** With one reflector off, all hosts restarted twice in 90 s. The second time a PE lost all 1,000 routes for a
moment.

**Cause.** By reading: the absent peer keeps the borders recovering, so the second fault gets the date of the first.

**Until it is fixed.** Set `shutdown` on a border's peer that is off.

**Test.** `tests/interop/test_second_restart_of_the_borders.py`. No fix has been tried.
