# With no host, the gate ends a live router's BFD if a neighbour with its address is shut down

Bug QC5. Open. Effect: routing.

**Found by** an independent tester.

**How it shows.** The live router's BFD goes down, and it drops all its routes, as BIRD did.

**Trigger.** Two circuits have one link-local subnet, and neighbours with one address. One of those is shut down. The customer then loses both hosts.

**Cause,** as read. `Attachment::is_enabled_peer()` in `io/datapath/attachment.h` goes by the address without the circuit, so `BfdEngine::run()` abandons the session.

**Until it is fixed.** Give a neighbour that is shut down an address that no other neighbour of the customer has, or remove it before any host is lost.

**Test.** `tests/interop/test_disabled_neighbour_ends_anothers_bfd.py`.
