# Four ways in which an overload fed on itself

Topic: failures. A node that makes progress says that it is busy, signals are repeated at the pace of the peer's reading, a backlog is no dead gateway, and an overloaded gate queues only its heavy customers' frames. Each of these had turned a brief overload into a lasting one.

## How they were found

A real run of `reflector-reboot.yaml` shows only that everything is late. So its twin in the simulator was played on ever slower cores. At 50 times slower it passed. At 70 the reflector's return and the drain overloaded both gates, and the site never came back: 55 s after the load was to end, it was still failing over.

| | loop | now |
| --- | --- | --- |
| 1 | The deputy is silent for a thread that has its core and does not end its round, as that may be a hang. So a gate with 50 ms of work was replaced, and its standby then had more. | The thread sends the notices itself, between two datagrams. |
| 2 | Each customer repeats its signals every 5 to 50 ms, however long the queue in which they wait. | While either end is behind, a repeat waits for the peer's echo, or for 100 ms. |
| 3 | Replies that lay in a gate's socket counted as a gateway's misses. The gate told every sandbox, and each asked and published anew. | While a whole path is overdue its own verdict counts, which allows for the backlog. |
| 4 | An overloaded gate let each customer pass 32 frames until it had caught up. So soon every frame was queued first, which costs more than to forward it. `Backlog::push` and its allocations led a real gate's profile. | The 32 frames are for 20 ms. |

## What each gains

The twin at 70 times slower, one deterministic run each. 350 resets are the reflector's own.

| | failovers | signals | sessions reset | comes back |
| --- | --- | --- | --- | --- |
| before | 627 | 1,172,000 | 1,439 | no |
| 2 alone | 353 | 1,165,000 | 1,447 | no |
| 1 alone | 0 | 373,000 | 1,210 | its sessions, but the leader goes on replacing terms |
| 1 and 2 | 0 | 61,000 | 1,293 | yes |
| all four | 0 | not counted | 557 | yes |

**A limit of 256 customers to a round was tried too, and crashed hosts.** A host must have written every customer's journal before its turn of long work, or a copy breaks an invariant of `sandbox/copy.cc`. That showed with 10,000 customers on four cores. No test has so many due at once, and the limit had no measured gain.

The fourth alone is shown by `tests/scenarios/files/gates-catch-up.yaml`, in which gates are slowed for 2 s. On cores 33 times slower they lost 54% of the packets around that, and 18% from 3 s after its end. Now it is 32%, and none.
A new spell in every round did no better than one in 20 ms.
It first applied under `forwarding: host` too, where one twin of `flood-at-slow-gates.yaml` then lost 0.14% of the light customers' packets, and may lose 0.1%. Two unrelated changes also made that twin pass, so its margin is thin: see [Z22b](bugs/light-loss-as-flood-begins.md).

## On real processes

`scenarios/reflector-reboot.yaml`, with direct peering, seed 5821 and unpinned nodes, now keeps every promise. It resets only the reflector's own 7,000 sessions, fails nothing over, and loses no packet once the reflector is back.
**It still fails,** as the delay at the 99th percentile is 410 ms, against 20. The lab's probes double the load while the steps last, and the gates are then full for 6 to 9 s. The one that was profiled spent most of that on deciding packets, in user space.
That is one run. The one before these changes lost 73%, but one of its gates had [only half a core](bugs/busy-node-loses-its-switches.md), so the two cannot be compared.

## What is left

The lab's switches send bundles, in which BFD and BGP wait behind the data. So a gate that is behind for longer than BFD allows still costs those sessions. Plain VXLAN is sorted by the kernel.

## What it costs

A host whose round takes over 10 ms is doubted at once, and not after 30 ms. A signal that is lost on its way to a busy peer is repeated up to 100 ms later.
An overloaded gate sheds nothing of a customer below 1,600 packets a second, so thousands of such customers lose alike at the socket.
