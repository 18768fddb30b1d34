# A multihop neighbour's BGP crosses the underlay as best effort

Bug CT10. Fixed. Effect: routing.

**Found by** an independent test of the circuits, CT10.

**How it showed.** A multihop session's segments had DSCP 48 inside, and 0 in the tunnel.

**Cause.** The gate knows a sandbox's own packets only by their TTL of 255.

**Fix.** The gate sends every record of a segment as CS6. Two more places knew only single-hop BFD: the kernel's sorter now gives multihop BFD the control queue, and a new gate no longer takes its packets for duplicates.

**Test.** `MultihopAtTheGate.ItsSegmentsCrossTheUnderlayAsNetworkControl`, and `tests/interop/test_multihop_bgp_is_best_effort.py`.

**Cost.** None.
