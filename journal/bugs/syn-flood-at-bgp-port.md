# A stranger's flood at the port of BGP or BFD reset that circuit's sessions

Bug B42. Fixed. Effect: routing.

**Found by** a review.

**How it showed.** With `control_pps: 500`, 5,000 SYNs a second for port 179 from a host that is no neighbour reset the circuit's BGP session by BFD.

**Cause.** After [B40's fix](tcp-flood-uses-up-control.md) the gate still counted anybody's packets for those ports with the sessions'. And the sandbox let strangers have 1,000 a second, which is all of a low limit.

**Fix.** On a customer's circuit the gate counts only those of a configured neighbour there. In the sandbox, strangers' segments get at most a quarter of `control_pps`.

**Test.** `tests/node/ping_flood_test.cc`: `PassesACircuitsControlFramesThroughAStrangersFloodAtTheirPorts`; `tests/forwarding/packets_test.cc`: `AStrangersSynsLeaveRoomForTheCustomersRoutersUnderALowLimit`.

**Cost.** A gate keeps each customer's neighbours' addresses. A flood that has a neighbour's address for its source, or is of unicast ARP or ND, is still that circuit's control traffic, and can cost it its own sessions ([B60](flood-from-a-neighbours-address.md)).
