# A VPN's cost grows with the square of its members

Bug MV1. Open. Effect: overload.

**Found by** the lab's `one_vpn`, which was added to trace a patch that once stalled nodes for 3.8 s with 2,501 customers of one tenant (UX4).

**How it shows.** Three hosts and three I/O nodes shared four cores, with 100 changes a second, and were patched by rack. One run each:

| | 2,500 VPNs | one VPN of 800 |
| --- | --- | --- |
| the patch, s | 33 | 51 |
| the worst route delay, ms | 130 | 1,768 |
| the largest host, MB | 127 | 923 |
| resets; packets lost | 0; 0 | 0; 0 |

The lab did not yet pass the members' probes on in that run. With them, the VPN of 800 takes 1.5 cores of its hosts at rest, and 0.7 of its gates. One of 2,500 was not played: it would need about ten times that.

**Cause.** Each sandbox [probes every PE in its table](dual-homed-prefix-blackholed.md) every 3 s, up to 800 a second, and journals each answer. That is 213,000 probes a second for 800 members, and 2 million for 2,500.
A quarter of the hosts' time is `PeWatch::follow()`, which walks all the PEs at each poll. A border also keeps a subscription for each member and each RD, at 300 bytes: 1.9 GB for 2,500.

**UX4 itself was not reproduced.** Its customers were spokes that imported one route, so this is not its cause. The same 2,501 were patched by rack on nine nodes with the kernel's fast path and BIRD: 10,009 moves, and no reset.
With a rack drained, each remaining node was then paused for 0.6 to 4 s. No step of any node took over 115 ms of CPU time. The far PE in a virtual machine, which the first run had, was missing.

**Fixed behind one pair of borders.** They [name the clients that are late or lost](../../src/border/rules.md#the-roll-call), and a member probes only those. One VPN of 600 at rest for 40 s on four cores, one run each:

| | before | now |
| --- | --- | --- |
| hosts' CPU, s | 43.8 | 13.9 |
| I/O nodes' CPU, s | 26.9 | 16.4 |
| a route's delay at 99%, ms | 410 | 119 |
| the largest host, MB | 503 | 512 |

A VPN of 800 was patched by rack on those cores in 45 s, with no loss or reset. Its worst route took 1.0 s, as the nodes waited for cores. One of 2,500 was still not played.

Probing a PE once a minute unless one of its prefixes has another path would have left 104,000 a second for 2,500 members. The roll call has no model.

**What is left.** With direct peering or several pairs, and between sites, each member still probes every other. Every member also holds a route to every other, so memory grows with the square in any case.

**Until it is fixed.** With direct peering or several pairs, make a VPN of over a few hundred members in one site a hub and spokes, whose spokes do not import each other's routes.

**Test.** `tests/forwarding/pe_watch_test.cc`: `LargeVpn.CostsNoMoreProbesThanASiteHasKeepalives`. The roll call has `tests/border/roll_call_test.cc` and `large_vpn_test.cc`, and `VouchedVpn` beside that test.
