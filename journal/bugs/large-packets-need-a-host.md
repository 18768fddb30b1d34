# While a customer has no host, packets over a circuit's MTU are lost

Bug KN20. Fixed. Effect: routing.

**Found by** an independent review of the known bugs, KN20.

**How it showed.** In the simulator, with every host killed, the gate forwards small packets. A large one is neither fragmented nor answered by ICMP.

**Cause.** Only a sandbox did either. This was what remained of [the gate's work with no host](config-and-stations-with-no-host.md).

**Fix.** While it hears no host, the gate does both by its table (`src/io/datapath/table_forwarder_oversize.cc`), with the sandbox's own code for fragments and errors.
An error for the backbone comes in the name of the packet's destination, and never leads from the Internet into the VPN.

**Test.** `tests/sim/lost_hosts_test.cc`: `CarryLargePacketsWithNoHostToo`, `LeaveItToTheGateToRefuseALargePacketFromTheBackbone`.

**Cost.** None for other packets. The other ICMP errors still need a host.
