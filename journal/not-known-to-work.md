# What is not known to work

Topic: operating. Evidence of a fault is a problem, even if every session is up at each look. A mere lack of evidence is listed as untested, and changes no verdict.

## The problem

The status was `healthy` in six cases where customers had no service: [flapping sessions](bugs/flapping-session-is-healthy.md), [refused tunnels](bugs/refused-tunnels-are-healthy.md),
[a dead next hop](bugs/custom-multipath-hash.md), [an empty flood list](bugs/empty-flood-list-is-healthy.md), [a switch that had not followed](bugs/drained-while-a-quiet-switch-points-there.md) and [a stalled gate](bugs/common-stall-leaves-no-incident.md).
In each it had looked at the present state, and taken the absence of a complaint for proof. But a sound site must read `healthy`, promptly, or nobody will heed it.

## Flapping

These were argued, not measured.

| option | why not |
| --- | --- |
| the leader counts resets | A new leader starts blind. The sandbox's history already moves with it. |
| three resets in a fixed window, shown for that window | A hold time of 240 s needs ten minutes, and a site whose sessions reset every 9 s would then stay degraded for ten minutes after its repair. |
| only sessions to the backbone | A narrow path or a bad switch of ours resets a router's session just the same. |
| **three in ten minutes, shown for as long again as they took** | Chosen. At 9 s it is shown 18 s after the first reset, and ends 18 s after the last. |

The first version had no least time. BIRD came back so fast that three resets took 0.7 s, and the problem ended between two of the host's reports. It now lasts at least 10 s.

The cost: one customer's flapping router makes its site `degraded`. It is a problem of its own kind, which raises a ticket and no page. An operator's own clears do not count.

## Untested

A dead router and a faulty switch give the same inputs. As a problem, that would leave no large site ever healthy; as a reason to wait, it would hold every drain. So it is a third answer, beside the verdict.

## Outages

A gate now reports its own stalls. The leader still dates the outages of a gate that is gone, cut off or never back, as that gate says nothing. Those figures are upper bounds. [A gate that runs without a lease](bugs/unheard-gate-leaves-no-outage.md) does not measure that yet.
