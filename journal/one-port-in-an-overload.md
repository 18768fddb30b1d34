# An overloaded gate sends from one port

Topic: packets. While an I/O node is overloaded, what its process sends leaves by one source port and not by 16. It then forwards nearly twice as much.

**Problem.** `overloaded-gates` with borders (seed 98211) lost 29% of the light customers' packets, and may lose 0.1%. The gates, on 15% of a core, could not carry even those customers.
A third of their time went on sending. Datagrams pass through the kernel as one run only if they share a source port, and [flows are spread over 16](outer-headers.md).

These are from 14 s of that scenario without its patching, one run each, on a shared machine. The first two had another lab beside them.

| | packets/s delivered | light customers' loss | their median delay |
| --- | --- | --- | --- |
| a1e777d, which has one port; direct peering | 143,000 | under 0.1% | |
| 16 ports; direct peering | 71,000 | under 0.1% | |
| 16 ports; borders | 54,000 | 23% | 655 ms |
| one port after a second of overload; borders | 99,000 | none | 13 ms |

| option | |
| --- | --- |
| Always one port | All of a gate's traffic to one switch would again take one member of a bonded link. |
| Fewer ports | It would spread worse at all times, and win back only a part. Argued only. |
| **One port while overloaded** | Chosen. The gate is then the bottleneck, and no link is. It begins with the overload itself, so it needs no new threshold. |

**Cost.** A flow changes its way through the underlay as an overload begins and ends, and may be reordered then, as it already might. A switch that is itself a host gets all of it on one receive queue meanwhile.
What the kernel forwards keeps its 16 ports.

**Test.** `tests/runtime/event_loop_test.cc`: `SpreadsFlowsOverSourcePortsUnlessItIsOverloaded`.
