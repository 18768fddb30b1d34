# One host's 3,000 DHCP replies a second stall the I/O node for 750 ms at a time, and other customers fail over

Bug CT16. Fixed. Effect: overload.

**Found by** an independent test of the circuits, CT16.

**How it showed.** 3,000 DHCP replies a second to a circuit of 256 switches made steps of 750 ms at the gate.

**Cause.** Relayed replies pay no rate and name no switch, so each is copied to all.

**Fix.** A customer's replies may cause 32,000 copies a second, charged to the circuit that brings them. The gate paces every frame that it must copy for more than four switches: unicast ones too, and those that answer a parked packet, which is how the broadcast form got past.

**Test.** `DhcpRelay.ChargesAReplyForEachSwitchThatGetsACopy`, `Gate.PacesTheCopiesOfAUnicastFrameWhoseSwitchIsUnknown`, and `tests/interop/test_dhcp_replies_swamp_the_gate.py`.

**Cost.** A circuit with 256 switches gets 125 IPv4 replies a second.
