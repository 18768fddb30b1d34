# A gate whose process stalls for over 70 ms stops forwarding in the kernel too

Bug G413. Limit. Effect: routing.

**Found by** a review, which set [the lease](leases.md) beside the stalls of 63 to 142 ms that small virtual machines have by themselves.

**How it showed.** One customer sent 600,000 packets/s through XDP, on four shared cores, while I/O nodes were stopped by a signal. One run:

| stopped | packets lost | longest stall | |
| --- | --- | --- | --- |
| gate and standby, 40 ms | 0 | 6 ms | The kernel forwarded throughout. |
| gate and standby, 90 ms | 0 | 56 ms | Frames waited in the socket. |
| the gate, 140 ms, twice | 0 | 93 and 89 ms | The standby took over, and the old gate passed on what had waited. |

**Cause.** Only the process renews the lease, and the lease must end before a standby may start. Three things bound the harm:

- A gate that is silent is replaced after 77 ms, however long it stalls. If the whole machine stalls, its kernel does too, and no lease would help.
- Until then, frames wait in a socket of 64 MB, for at most 0.75 s. By arithmetic that is some 30,000 frames: 50 ms at 600,000 packets/s, and 9 ms at 3.3 million. The rest are lost.
- A gate that is only short of CPU [is excused](../docs/overload.md) for up to 3 s, and is not replaced meanwhile unless the customer has BFD. That is the worst case.

**Tried.** Nothing was built. A lease of 160 ms would make every failover take 176, which BFD at 3 x 100 ms does not survive with any slack.
The watchdog thread could renew leases for a gate that is short of CPU, but it would have to read and authenticate the fabric beside the main thread.
What was done is to shorten the way back: [the kernel takes a busy customer at once](bug-busy-customer-stays-in-user-space.md), and [reading the counters](ten-million.md) no longer stalls a gate.

**Test.** `tests/offload/offload_test.cc`: `EachHook.StopsByItselfWhenTheLeaseEnds`. `tests/io/table_path_test.cc`: `TablePath.LosesNothingToALapseOfTheLeaseWhileNoHostAnswers`.

**What to do.** Give the I/O node's process a core that takes no interrupts of the card.
