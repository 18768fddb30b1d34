# Adding a multihop neighbour withdraws a working static route that has BFD with the same router

Bug CT8. Fixed. Effect: routing.

**Found by** an independent test of the circuits, CT8.

**How it showed.** A static route had BFD up. Its next hop was added as a multihop neighbour, and the route was filtered.

**Cause.** `Links::as_multihop` goes by the address alone, and so turns the route's BFD session into a multihop one.

**Fix.** The number of hops is part of a session's key, in the sandbox and at the gate. Static routes use the single-hop session. They also stay while the multihop session with their next hop is up, as a router may run only that.

**Test.** `BfdUsers.AMultihopNeighbourLeavesARoutesSessionAlone`, and `tests/interop/test_multihop_neighbour_breaks_static_bfd.py`.

**Cost.** A new field in a sandbox's state. The last release refuses a sandbox that has a single-hop session with a multihop neighbour.
