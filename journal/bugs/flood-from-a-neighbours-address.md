# A flood from a neighbour's own address at the port of BGP or BFD reset that circuit's sessions

Bug B60. Fixed. Effect: routing.

**Found by** the audit.

**How it showed.** The case of [B42](syn-flood-at-bgp-port.md) was played with the neighbour's address as the flood's source, and the circuit's session was reset by BFD.

**Cause.** The gate and the sandbox told a session's packets from others by the neighbour's address and the port. Such a flood, like one of unicast ARP or ND, used up the circuit's part of `control_pps`, and the real packets were dropped with it.

**Options.** A rate for SYNs alone would leave the same flood with another flag, or at BFD's port. A gate could learn ports from the segments that it lets out, but a new gate would know none until the next keepalive, and a flood draws answers too.

**Fix.** The owner lists its BGP sessions for the gate when it takes over, when they change, and at most once a second besides. The gate reads BFD's discriminators from the packets that it lets out, and an owner sends those at once when it takes over.
Other BGP segments, other BFD packets, and unicast ARP and ND each get a quarter of `control_pps`, so they cannot fill the sandbox's own policer either.

One forged BFD packet in state Down, with no discriminator of ours, also ended a session, as RFC 5880 (6.8.6) has it. A session that is up now ignores a packet that has neither side's discriminator.

**Test.** `tests/node/ping_flood_test.cc`: `PassesACircuitsControlFramesThroughAFloodFromItsNeighboursAddress`; `tests/sim/neighbour_flood_test.cc`, with 20 times the limit through moves and crashes of gate and owner; `tests/interop/test_neighbour_flood.py`, with BIRD.

**Cost.** Four bytes a session in the list. A router that restarts BFD with a new discriminator is noticed by the detection time, and not by its first packet.
A flood can still delay a session that is not up yet. Broadcast ARP and ND keep their own 5,000 a second, which is more than a very low `control_pps` leaves.
