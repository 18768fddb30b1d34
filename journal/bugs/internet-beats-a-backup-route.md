# The Internet's route beats a customer's own backup route

Bug BD15. Fixed. Effect: routing.

**Found by** an independent test of the borders, BD15.

**How it showed.** A static route with `distance: 250` lost to an upstream's, and packets between the customer's own circuits were
dropped.

**Cause.** A route from the Internet has the distance of another PE's.

**Fix.** A floating route that works has the Internet's route to its prefix filtered, as any route of the VPN has those inside it. A floating default route stays a backup for the Internet's, which a greater distance for the Internet would have broken.

**Cost.** None.

**Test.** `tests/interop/test_internet_beats_a_backup_route.py`, and `AFloatingRouteBeatsTheInternetsUnlessItIsADefaultRoute` in `tests/border/internet_test.cc`.
