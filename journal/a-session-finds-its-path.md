# A session finds a size and a gateway that work

Topic: failures. TCP answers a lack of progress by trying shorter segments and the next gateway, and needs to be told nothing about the path. Data leaves a gateway that does not return a sandbox's own packet.

## The problem

Four bugs had one cause: a session sent the same segment the same way until its hold time ran out. The way was narrow ([PX2](bugs/narrow-gateway-stalls-routes.md), [PX7](bugs/fragments-to-a-border.md),
[G614](bugs/path-narrows-under-a-session.md)), or its gateway answered ARP and passed no BGP ([PX1](bugs/half-dead-gateway-parts-a-vpn.md)).

## The size

| option | |
| --- | --- |
| Heed ICMP. | It can be filtered or forged, and the underlay of G614 sends none. |
| Give TCP the gate's measured MTU. | A new input in the journal, and it sees only the way to the switch. |
| Segments of 536 bytes for every routed session | 17 times as many between a sandbox and a border, always |
| Reassemble fragments. | Journalled buffers that any station can fill, and no help where long frames are dropped |
| **Search by loss (RFC 4821).** | One class of 70 lines, with no timer |

[CT7](bugs/multihop-session-stalls-at-a-narrow-link.md) had rejected the last, since any outage looks like a narrow path. So the fall is made cheap to undo: after one short segment the agreed size is tried again, also in a retransmission.
The fall counts losses of the oldest segment, not timeouts. Short segments that pass behind a hole keep restarting the timer, and anything from the peer clears the count of timeouts.

13 MB in virtual time, with an MSS of 8,960, on the link of `tests/tcp/link.h`:

| path | before | now | with the right MSS from the start |
| --- | --- | --- | --- |
| wide, round trip of 1 ms | 199 ms | 199 ms | |
| 1,436 bytes, 1 ms | never | 1.08 s, of which 0.7 s until the fall | 0.2 s |
| 1,436 bytes, 20 ms | never | 8.1 s | 4.0 s |
| 536 bytes, 20 ms | never | 18.1 s | 4.0 s |
| wide, 5% loss (mean of 10 seeds) | 401 ms, 1,642 segments | 399 ms, 1,674 | |
| wide, 20% loss | 2.6 s, 1,958 segments | 2.1 s, 3,993 | |

A lost probe counts as congestion, though RFC 4821 would excuse it. That is why a narrow, long path is slower than it could be, and why two sites' borders still start from Ethernet's MTU.

The search covers only what Perch sends. A foreign router beyond the link is still offered segments that fit any path.

The size in use stays in the field that 0.2.1 knows, and the search is advisory. So a session that goes back keeps the size that works.

## The gateway

| option | |
| --- | --- |
| All of border A's sessions by one gateway, and all of B's by the other | One border stays whole, but the site has no spare, and two sites with different bad gateways still part. |
| Answer by the gateway that the peer's segment came from. | Between sites the backbone chooses that, and it says nothing of the way out. |
| Try the next gateway at each new connection. | Every session is reset once, and both ends must guess right together. |
| **Try the next at each timeout, and when the peer repeats itself.** | One counter in the connection. Each end mends its own direction. |

The second trigger is needed because an end that only acknowledges has no timer. It also keeps two ends from changing in step for ever.
A timeout from plain loss may move a session back to the bad gateway. That costs two more timeouts at most, as [a repeat is answered by all](bugs/detours-cross-stateful-gateways.md).

Data has no acknowledgements. The gate's echoes notice within a second that a gateway has stopped forwarding, but they also go missing if only UDP 3785 is dropped. So they remain a hint, and the sandbox decides by a probe of its own.
That probe is plain ICMP, since a gate of 0.2.1 would count a tunnelled one as a drop. A gateway that drops only UDP 6635 is therefore not found.

## What it costs

In a site with several gateways, each sandbox sends each of them one more packet every 9 s. [The status names](bugs/status-names-no-half-dead-gateway.md) a gateway that has been gone around.
