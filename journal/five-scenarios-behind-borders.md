# Five scenarios behind borders

Topic: runs. Two scenarios that had failed with borders, and three that had not been played, showed no fault that could be laid to the borders. Four still lack a pass in real time.

Real runs were made once each, unpinned, on 32 cores at a load of 140 to 220. The simulator played seed 1. Gates forwarded. [Later runs](scenarios-behind-borders.md) cover more.

| scenario | simulated, with borders | in real time |
| --- | --- | --- |
| `broken-moves` | Passed whole. | Passed. |
| `gate-silent` | Passed whole. | Failed, and with direct peering too. |
| `hostile-customers` | With a fifth of the packets and no queries, it ends with wrong routes, as with direct peering. | Missed only `excess_stall_ms`: 72, and 215 with direct peering. |
| `partition` | Passed with 42 customers, small tables and a light load; also with hosts forwarding. | Not run again. |
| `controllers` | Passed with 64 customers, smaller tables, a light load and no bad disks. | Did not converge in the 150 s that it had. |

## Packets that followed a withdrawn route

The lab gave that verdict wrongly when a sandbox behind borders was slow: [G352](bugs/lab-convicts-a-slow-sandbox-behind-borders.md).

## The 237 resets of `partition`

That run's logs were not kept, so this is inference. In the simulator border B's owner is on `host-1`, which the scenario kills. If its shadow is then behind,
as on a saturated machine, B restarts its sessions gracefully, and it has one to each of the 202 customers.

Pausing the other hosts for 1.5 s around the kill does that. With 42 customers there were 142 resets, B's among them, against 70 with direct peering.
Neither run broke a promise or withdrew a route from the backbone. So one unprotected border shows in `session_resets` as the whole site.

## `hostile-customers` in the simulator

The flooder's heavy routes are still at the reflectors when the lab gives up, 23 s after the flood. A smaller copy fails in the same way, and passes
if it runs for 55 s more. So that sandbox is behind, and has lost nothing. In real time it had caught up. The file was left as it is.

## `gate-silent` in real time

With borders no session was reset, but 43 frames came late from a replaced gate, and 13 customers lost a few packets as it woke. Four others lost 25 to 1,151
packets while two gates carried the load of three. That looks like overload, but **was not traced**. With direct peering there were 76 late frames, 3 resets
and one such loss, of 56 packets. A node waited for a core for 39 and 29 s of the 80.
