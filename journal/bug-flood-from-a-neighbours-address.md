# A flood from a neighbour's own address at the port of BGP or BFD resets that circuit's sessions

Bug B60. Open. Effect: routing.

**Found by** the audit.

**How it showed.** The case of [B42](bug-syn-flood-at-bgp-port.md) was played with the neighbour's address as the flood's source, and the circuit's session was reset by BFD.

**Cause.** The gate and the sandbox tell a session's packets from others by the neighbour's address and the port. Such a flood, like one of unicast ARP or ND, uses up the circuit's part of `control_pps`, and the real packets are dropped with it.

**Tried.** Nothing beyond B42's fix. A rate for SYNs alone would leave the same flood with another flag, or at BFD's port. To tell them all apart the gate would need each session's ports, sequence numbers and discriminators, which only the sandbox has.

**Test.** Expected to fail: `tests/node/ping_flood_test.cc`: `PassesACircuitsControlFramesThroughAFloodFromItsNeighboursAddress`.

**Cost.** None.

**Until it is fixed.** Have the access switch drop forged source addresses, and limit what a customer's router may send to its circuit's addresses. Other circuits and customers are not affected.
