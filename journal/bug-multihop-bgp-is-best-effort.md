# A multihop neighbour's BGP crosses the underlay as best effort

Bug CT10. Open. Effect: routing.

**Found by** an independent test of the circuits, CT10.

**How it showed.** A multihop session's segments had DSCP 48 inside, and 0 in the tunnel.

**Cause.** The gate knows a sandbox's own packets only by their TTL of 255.

**Until it is fixed.** Keep the underlay free of congestion.

**Test.** `tests/interop/test_multihop_bgp_is_best_effort.py`. No fix has been tried.
