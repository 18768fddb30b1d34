# During a recovery, packets over a circuit's MTU get "net unreachable", and `perch trace` denies routes that forward

Bug RV7. Fixed. Effect: routing.

**Found by** an independent test of recoveries, RV7.

**How it showed.** During a recovery, packets over a circuit's MTU were lost or got "net unreachable". `perch trace` said
`no_route` of packets that arrived.

**Cause.** The gate punts them to a sandbox that lacks the last routes, and the trace asks that sandbox too.

**Fix.** While it has last routes, the gate sends the owner what its table says of the source and the destination, ahead of each packet that it punts. The sandbox goes by that
in place of its own table (`forwarding/gate_routes.h`). For a trace, a ping and its DHCP servers it asks the gate. A copy of all last routes at the owner would have needed the gate's rules for them a second time, and was not built.

**Test.** `LastRoutes.CarryThePacketsThatMustBeFragmentedOrRefused` in the simulator, and `tests/interop/test_large_packets_have_no_last_routes.py`.

**Cost.** In a recovery each punted packet takes up to three more records, and the sandbox's slow path. Both nodes must have this fix. Fragments and ICMP errors still need a host.
