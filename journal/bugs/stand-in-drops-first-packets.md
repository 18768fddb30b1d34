# A stall or crash of the owner lost every packet to a host that was not yet resolved

Bug B31. Fixed. Effect: routing.

**Found by** a tester.

**How it showed.** One datagram every 10 ms, each to another live host of a connected subnet. An owner that was stopped for 250 ms lost all 25 of that time, and one that was replaced lost 37.

**Cause.** A stand-in sends no ARP or ND, so it dropped such a packet and told the gate that it was done with it. That included those that the gate had reclaimed from the owner.

**Fix.** The stand-in *defers* the frame. The gate keeps it apart from the customer's backlog, so that other packets do not wait, and sends it to the owner that wakes or the shadow that is promoted.

**Test.** `tests/sim/waiting_packet_move_test.cc`: `DeferredPacket.IsDeliveredByAnOwnerThatWakes`, `IsDeliveredByThePromotedShadow`.

**Cost.** A gate keeps up to 512 kB for a customer, for 3 s at most, and those do not count toward the 3 s that the packet may then wait at the owner. Counters and policers see it at both hosts.
An empty splice has one more meaning; a gate of an earlier build drops the frame as before. Packets that already wait at an owner are another matter ([B39](crash-loses-waiting-packets.md)).
