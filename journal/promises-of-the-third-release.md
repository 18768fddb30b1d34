# The promises of release 0.3.0, checked from outside

Topic: runs. A record of clients under faults, the audit and the probes, at fd3cb450 and 458e60fa. No packet or route strayed, and no acknowledged change was lost. Five bugs were found.

The record is that of a harness which shares no code with Perch: eleven nodes, eight customers, numbered packets, scripted routers and reflectors, and writers of config. It first caught all 26 falsifications of a clean record.
All ran on four cores of a busy machine, of which over a tenth was at times stolen. [The list](../tests/audit/promises.md#promises-of-030) has the new promises.

| what ran | result |
| --- | --- |
| 17 records of 45 to 250 s: random faults, `forwarding: host`, direct peering, two pairs, partners, racks, storms, two nights of patching, no host for 130 s | [VP1](bugs/renaming-withdraws-live-routes.md), [VP2](bugs/renamed-partner-is-refused-a-target.md) and [VP4](bugs/table-overtakes-the-owner-after-a-move.md). The other findings are traced below. |
| `scripts/audit --minutes 7 --seed 71201` | No promise broken, but it **failed** its own check of CPU: stalls excused a reset for 81% of the time. It proves little. |
| 48 earlier probes | 46 passed. In that of P182 a core stood still for 1 s, and BFD reset four sessions. That of P156 failed under 0.2.1 too, as it looked for the gate's drops among the customer's. It now reads the nodes', and passes. |
| 10 new probes | passed |
| a review of the checkers | [VP3](bugs/lab-excuses-the-other-asbrs-reset.md), and a gap in [BH2](bugs/audit-convicts-a-flooders-health.md)'s fix; both narrowed |
| attempts on two fixes | [PX8c](bugs/filter-takes-some-switches-from-the-kernel.md). ME1's held in six cuts, each followed by the next gate's crash. |

## What was traced

| sighting | cause |
| --- | --- |
| Routes are up to 5 s late in a storm of 300,000. | They queue behind the storm in their own VPN's sessions, and behind it at a reflector that reads slowly. The storm took 2 to 3 s to reach the reflectors. |
| Counters are short after a gate's crash. | That is the documented gap, here 11 packets, and `gap_time_ms` said so. |
| A few packets are reordered with no move. | In the one case that was read, the gate's thread stood still for 65 ms. Four packets waited in its socket, and the kernel forwarded later ones. A lease that lapsed and was renewed would do that. |
| A dead route stays 10 s after a reflector's End-of-RIB. | That wait for its other clients is by design after an outage of 15 s. The manual now says so. |
| With no host, a VPN's offices lose each other. | Each time that was read, an import target had just been removed, which [takes those last routes](../docs/architecture.md#last-routes). |
| `perch-sim --backbone asbrs --ordeal chaos 931012` has one packet misdelivered. | It took its own customer's covering route. Border A had been out for 2.8 s and had yet to pass the longer one on, when B learned that it had lost both ASBRs. A router had already heard it, so the lab is right: that is [XD6b](bugs/route-goes-back-when-the-faster-border-is-lost.md). |

## Where the manual promises less than before

Exit 0 from `perch drain` no longer means that every switch has followed, a restarted border may exceed its budget, and packets that wait for a neighbour die with their owner. The changelog has each.
The smallest table goes first only with direct peering; the hosts' code for that has not changed.
