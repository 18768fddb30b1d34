# Adding a multihop neighbour withdraws a working static route that has BFD with the same router

Bug CT8. Open. Effect: routing.

**Found by** an independent test of the circuits, CT8.

**How it showed.** A static route had BFD up. Its next hop was added as a multihop neighbour, and the route was filtered.

**Cause.** `Links::as_multihop` goes by the address alone, and so turns the route's BFD session into a multihop one.

**Until it is fixed.** Peer with another address of that router.

**Test.** `tests/interop/test_multihop_neighbour_breaks_static_bfd.py`. No fix has been tried.
