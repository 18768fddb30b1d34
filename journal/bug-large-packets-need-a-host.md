# While a customer has no host, packets over a circuit's MTU are lost

Bug KN20. Open. Effect: routing.

**Found by** an independent review of the known bugs, KN20.

**How it showed.** In the simulator, with every host killed, the gate forwards small packets. A large one is neither fragmented nor answered by ICMP.

**Cause.** Only a sandbox does either. This is what remains of [the gate's work with no host](bug-config-and-stations-with-no-host.md).

**Tried.** Nothing was built. The gate would need the sandbox's fragmentation and its choice of an error's source.

**Until it is fixed.** Bring a host back.

**Test.** Expected to fail: `LastRoutes.CarryLargePacketsWithNoHostToo` in `tests/sim/reserve_test.cc`.
