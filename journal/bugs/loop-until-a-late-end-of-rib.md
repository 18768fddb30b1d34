# After a restart from a copy, packets can loop between two PEs until a late reflector's End-of-RIB

Bug B48. Fixed. Effect: routing.

**Found by** a developer.

**How it showed.** In a unit test. A prefix's best path led to another PE, and a customer's router had a worse one. The sandbox restarted from a copy while both reflectors were away, and the other PE lost the prefix.
A reflector that came back was offered the router's path, while packets still followed the copy's path to the other PE, which would send them back.

**Cause.** [B35's fix](withheld-path-hides-a-fresh-one.md) offers the best fresh path in the place of a withheld one, but forwarding follows the withheld path until it is flushed.
A reflector that returns after the sandbox has stopped waiting is sent routes before its own End-of-RIB.

**Fix.** A packet from the backbone that a withheld path would send back there follows the path that is offered in its place (`Table::lookup_from_backbone`). It is that offer which drew it.
Packets from the customer's circuits still follow the copy, as graceful restart asks (RFC 4724, 4.2), and are delivered when the other PE returns them. To offer nothing instead would have brought B35 back.

**Test.** tests/forwarding/express_test.cc (of 0.2.1): `APacketFromTheBackboneFollowsThePathThatIsOfferedInThePlaceOfAWithheldOne`.
`tests/bgp/restart_test.cc`: `DrawsNoPacketsFromALateReflectorThatItWouldSendBack` now asks for the route of a packet from the backbone. The loop was never shown on processes, and nor is its end.

**Cost.** A packet that comes from the backbone and leaves to it takes a second lookup. While the best path is withheld, such packets use one next hop, not several.
