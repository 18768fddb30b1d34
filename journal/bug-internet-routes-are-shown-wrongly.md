# `perch explain` and `show routes --advertised` give the wrong targets for a gateway, and leave out a public prefix's export

Bug BD18. Open. Effect: status.

**Found by** an independent test of the borders, BD18.

**How it showed.** A gateway's default route was shown with the wrong target, and a public prefix like a private one.

**Cause.** The views render the VPN's copy of a route. The public copy is made only as it is sent.

**Until it is fixed.** Look at the route at a border.

**Test.** `tests/interop/test_internet_routes_are_shown_wrongly.py`. No fix has been tried.
