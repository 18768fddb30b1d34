# One host's 3,000 DHCP replies a second stall the I/O node for 750 ms at a time, and other customers fail over

Bug CT16. Open. Effect: overload.

**Found by** an independent test of the circuits, CT16.

**How it showed.** 3,000 DHCP replies a second to a circuit of 256 switches made steps of 750 ms at the gate.

**Cause.** Relayed replies pay no rate and name no switch, so each is copied to all.

**Until it is fixed.** Set `data_pps` for a customer that has `dhcp_relay` and many switches.

**Test.** `tests/interop/test_dhcp_replies_swamp_the_gate.py`. No fix has been tried.
