# A static summary is withdrawn for a moment when one revision turns it into an aggregate

Bug RB3. Open. Effect: routing.

**Found by** an independent tester.

**How it shows.** The customer's router and the reflectors get a withdrawal and then an announcement. Packet loss was not measured.

**Trigger.** No fault. One revision replaces a static route by an aggregate of the same prefix. A longer route is up throughout.

**Cause,** as read. `set_local_routes()` in `routing/local_routes.cc` writes the aggregate as filtered in place of the static route, and only then `settle_aggregates()` looks for a longer route. Both changes are sent.

**Until it is fixed.** Add the aggregate in one revision, and remove the static route in the next.

**Test.** `tests/interop/test_static_summary_flaps_as_it_becomes_an_aggregate.py`.
