# After `bfd` is taken off a neighbour, its dead router keeps a static route's packets until the hold time ends

Bug QD12. Open. Effect: routing.

**Found by** an independent tester.

**How it shows.** The backup takes over after 85 s. If the neighbour never had BFD, that takes 16 s.

**Trigger.** A neighbour with BFD and `hold_s: 90` is also the next hop of a static route that has a backup. `bfd` is turned off, and 10 s later the router is cut off.

**Cause,** as read. The idle BFD session stays Up at the gate through 255 s of silence. `Links::confirm_bfd_peers()` in `forwarding/links_at_gate.cc` marks the neighbour alive all that time, so ARP never finds it dead.

**Until it is fixed.** Keep BFD on a neighbour that is the next hop of a static route, or give it a short hold time.

**Test.** `tests/interop/test_removed_bfd_hides_a_dead_next_hop.py`.
