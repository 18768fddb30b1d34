# A border lists routes as advertised that it does not send the ASBR

Bug QC10. Open. Effect: status.

**Found by** an independent tester.

**How it shows.** `perch show routes border:a --peer ASBR --advertised` lists a route that the ASBR never gets, and `perch show peers` counts it. The other rows have the inner attributes: targets that do not cross, LOCAL_PREF, and a path without the site's AS.

**Trigger.** An `external` customer has a route with NO_EXPORT. For a reflector the list and the count are right.

**Cause,** as read. `list_routes()` in `border/route_listing.cc` applies the peer's filter, but not `Crossing::outward()`.

**Until it is fixed.** Ask the ASBR what it has received.

**Test.** `tests/interop/test_border_lists_routes_that_an_asbr_is_not_sent.py`.
