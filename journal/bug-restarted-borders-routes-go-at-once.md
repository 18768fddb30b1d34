# If border A restarts with a customer, its live routes go after 25 s, not 70

Bug RV14. Open. Effect: routing.

**Found by** an independent test of recoveries, RV14.

**How it showed.** Border A restarted together with a customer, whose live routes were withdrawn after 25 s.

**Cause.** `Speaker::flush_stale_reflectors` drops a restarted border's routes while the other is up, even those that the other
lacks.

**Until it is fixed.** Nothing need be done. The routes return when the customer's router has sent them again.

**Test.** `tests/interop/test_restarted_borders_routes_go_at_once.py`. No fix has been tried.
