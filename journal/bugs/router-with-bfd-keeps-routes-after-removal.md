# A customer's router with BFD kept its routes after its neighbour was removed

Bug G462. Fixed. Effect: routing.

**Found by** a review of [the same fault in borders](shut-down-peer-keeps-routes.md), and confirmed with BIRD.

**How it showed.** A BIRD with `bfd graceful` still had the VPN's routes 20 s after its neighbour had been removed from Perch's config.

**Cause.** The sandbox sent its Cease and BFD's AdminDown together. Segments wait for the shadow and BFD does not, so AdminDown came first. BIRD takes that for a failure, and kept the routes as stale.

**Fix.** BFD stays up until the connection has closed, by the rule that borders had (`Session::is_closing_for_good`).

**Test.** `tests/interop/test_border_shutdown.py`: `test_a_customers_router_with_bfd_drops_its_routes_too`.

**Cost.** AdminDown comes up to one BFD interval later.
