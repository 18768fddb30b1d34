# Passing a full table, against BIRD and FRR

Topic: runs. A full table to 1 and 28 peers, memory for each route and sandbox, and BIRD moved by graceful restart.

Three runs on an idle 32-core virtual machine (AMD EPYC), at commit 2886437, by [these commands](performance-runs.md#repeating-it). No
figure here uses bundles toward the peers.

| key | goal | median | runs |
| --- | --- | --- | --- |
| `table_vs_bird` | at most 0.5 | **0.43** | 0.49, 0.40, 0.43 |
| `fanout_vs_frr` | at most 0.25 | **0.18** | 0.18, 0.17, 0.21 |
| `bytes_per_route_copy` | at most 48 | **43.6** | 43.6, 43.6, 43.9 |
| `idle_sandbox_kb` | at most 64 | **65.7: missed**, and [63.6 since](performance-runs.md#since-then) | 64.3, 66.1, 65.7 |

| seconds | to 1 peer | to 28 |
| --- | --- | --- |
| Perch | 0.78, 0.76, 0.71 | 2.10, 2.29, 2.52 |
| BIRD 2.0.12 | 1.58, 1.91, 1.66 | |
| FRR 8.4.4 | | 11.9, 13.5, 12.2 |
| the peers alone, with no router between them | 0.02 | 0.09 |

Commit 8833b1e, on a machine of the same kind beside other work, missed `table_vs_bird` in one run of three (0.43, 0.52, 0.41). It fed peers that
connect afterwards (`first_feed`) in 0.51, 0.56 and 0.64 s for one, and in 3.00, 2.91 and 2.37 s for 28; that has not been measured again.

**The table** is 900,000 of the Internet's IPv4 prefixes with their origins, under made-up paths, in 150,187 UPDATEs. The clock runs
from its first byte until the last sink has its last route. Then each sink checks every route's attributes and next hop.

**The peers** are one program on the kernel's TCP, at an MTU of 1,500, for all three routers. Perch has default limits, a shadow, and
one core each for owner, shadow and I/O node; its peers reach it through the kernel's VXLAN. BIRD and FRR have a bare veth pair
and any cores, and install no kernel routes, while Perch's table forwards. Perch's limit is its owner's core.

**`bytes_per_route_copy`** is the growth in resident memory of the owner or the shadow, whichever is more, 4 s after the fan-out.
With one sink an earlier run had 37. It is not the whole story: `crash-80.yaml`, with its policies and 369 smaller customers, takes 59 a copy,
and IPv6 routes take [50 to 57](table-layout.md).

**`idle_sandbox_kb`** is what a host's resident memory grows by for each customer with 50 routes and 30 sessions, from 100 of them to
1,100. These customers have equal policies, whose compiled form is shared; policies of its own cost a customer 10 to 13 kB more. On an overloaded
machine we have seen 73. Commit 8833b1e just met the goal, with 63.8, 63.3 and 63.7; we have not found why it is higher now.

The journal has what was changed for [passing a table](passing-a-table.md), for [peers that connect afterwards](first-feed.md)
and for [idle memory](idle-sandbox.md). [Shadows](standing-shadows.md) cost twice the memory, half as much CPU again, and a millisecond of route delay.

**Memory returns** (`--only memory`, one run at 8833b1e). A host goes from 80 to 34 MB when its full table is withdrawn, and from 101 to 35
when that moves away. Four hosts have 174 MB before 1,000 moves under churn, and 176 after.

## What an operator does today

`scripts/bench --only bird_move` moves a BIRD router with that table to another network namespace by graceful restart, while the
backbone pings eight of its prefixes every millisecond. It favours BIRD: its peers dial again within 100 ms, and no route changes.
Three runs on a busy machine, the third much disturbed.

| | plain | kernel routes copied first (not timed) |
| --- | --- | --- |
| sessions reset | both | both |
| UPDATEs to the backbone | 899,000 | 899,000 |
| longest forwarding gap, ms | 8,320, 7,594, 22,313 | 19, 11, 18 |
| until the backbone has relearned the table, s | 9.9, 8.9, 26.0 | 12.4, 14.1, 29.5 |

An earlier measurement on a quieter machine, by a harness that is not in this repository, gave gaps of 8.1 to 8.2 s, and of 6 to 8 ms
with the routes copied. So copying closes the gap, but every session still resets and every route is still sent again.
