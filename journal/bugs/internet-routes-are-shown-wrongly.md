# `perch explain` and `show routes --advertised` give the wrong targets for a gateway, and leave out a public prefix's export

Bug BD18. Fixed. Effect: status.

**Found by** an independent test of the borders, BD18.

**How it showed.** A gateway's default route was shown with the wrong target, and a public prefix like a private one.

**Cause.** The views render the VPN's copy of a route. The public copy is made only as it is sent.

**Fix.** Both views ask `PublicRoutes`, which judges and retargets a route by the functions that send it. A gateway's route is shown as its one copy, and a public prefix has both. A route that is too long for the Internet, or a blackhole beyond the 100, says so.

**Test.** `tests/interop/test_internet_routes_are_shown_wrongly.py`.

**Cost.** None.
