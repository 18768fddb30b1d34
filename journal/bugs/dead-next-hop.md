# A route kept a next hop that had stopped answering

Bug F22. Fixed. Effect: routing.

**Found by** a review, with Linux routers.

**How it showed.** A static route had next hops on two circuits, and one link was taken down. Of 200 flows, 103 were still lost after 286 s, though `perch show neighbours` called the next hop silent.

**Cause.** The routing table never heard from the neighbour table. So a dead next hop also hid a shorter prefix, stayed advertised to the backbone, and stayed in a BGP route that named a third party.

**Fix.** [Next-hop tracking](../next-hop-tracking.md).

**Test.** `tests/sandbox/dead_next_hop_test.cc`, and `tests/interop/test_next_hop_tracking.py` with Linux and BIRD.

**Cost.** See that entry.
