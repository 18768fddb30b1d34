# The Internet's route beats a customer's own backup route

Bug BD15. Open. Effect: routing.

**Found by** an independent test of the borders, BD15.

**How it showed.** A static route with `distance: 250` lost to an upstream's, and packets between the customer's own circuits were
dropped.

**Cause.** A route from the Internet has the distance of another PE's.

**Until it is fixed.** Give such a route a distance under 200.

**Test.** `tests/interop/test_internet_beats_a_backup_route.py`. No fix has been tried.
