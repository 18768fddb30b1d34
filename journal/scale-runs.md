# Runs on many machines up to release 0.1.0

Topic: runs. Sites on 20 to 333 machines, the bottlenecks met, and how release 0.1.0 came to be slower there than its forerunners.

The target is 12 sites, 30,000 customers and 2 million packets/s a site, on 1,000 one-core machines. **That run has not been made:** we could
not get the machines. The most was a third of it, on 333, and that run failed. Its causes have since been traced and fixed, but the fixes have run on
85 machines only. Each column below is one run, and nothing is scaled up from a smaller figure. The reports are in [scale/](runs/scale), and
[the glossary](../docs/glossary.md) has the words.

| | [one machine](runs/scale/fleet-on-one-machine.json) | [25 VMs](runs/scale/quarter-site.json) | [85 VMs](runs/scale/site.json) | [85 VMs, a site cut off](runs/scale/two-half-sites.json) | [333 VMs](runs/scale/four-sites.json) |
| --- | --- | --- | --- | --- | --- |
| scenario | `fleet-on-one-machine` | `quarter-site-small-machines` | `site-small-machines` | `two-half-sites-small-machines` | `four-sites-small-machines` |
| commit | 26567d6 | e7e661d | dd22e92 | 609d4b8 | 5444e16 |
| verdict | passed | passed | passed | passed | **failed**: [below](#four-sites) |
| sites, hosts | 12, 408 | 1, 9 | 1, 34 | 2, 34 | 4, 136 |
| customers, sessions | 30,000, 900,000 | 625, 18,750 | 2,500, 75,000 | 2,500, 75,000 | 10,000, 300,000 |
| routes, millions | 5.4 | 6.3 | 25.9 | 25.3 | 103.9 |
| sessions up, tables whole, s | 33, 34 | 2.2, 36 | 5.1, 89 | 2.6, 89 | 11.7, 137 |
| packets/s delivered, a site | 5,000 | 499,999 | 2,000,182 | 1,000,141 | 2,000,730 |
| resets, unexplained updates, wrong routes, misdelivered, lost config | 0 | 0 | 0 | 0 | 0 |
| lost, of millions sent | 0 of 24 | 3,572 of 85 | 0 of 348 | 0 of 187 | 48,116 of 2,781 |
| of those in 30 s with no step | | 0 | 0 | | 0 |
| of those while patching | 0 | 0 | 0 | 0 | 28,073 |
| worst loss around a move, ms | 0 | 0 | 0 | 0 | **96** |
| worst stall with no step, and while patching, ms | | 138, 141 | 119, 153 | 131 while patching | 391, 691 |
| every host patched, s | 127 | 21 | 61 | 53 | 225 |
| longest drain, s | 1.9 | 3.4 | 4.1 | 4.3 | 51.6 |
| busiest controller with its etcd, cores | 0.23 | | 0.20 | 0.17 | 0.31 |

Each run drains and restarts every host, and returns it to service, where the next drains fill it. Before that, all but the fourth kill a leader and a host at peak (two hosts, with several sites).

![How long each drain took](runs/scale/drains.svg)

## One machine

All the sites, hosts, customers and sessions, as 468 processes on 23 cores and about 32 GB. Besides tables and traffic, three things are cut:
the hold time is 90 s, two sites start or are patched at a time, and probes are 20 ms apart. With a hold time of 30 s it needed 26 cores, and
collapsed into retransmissions when other work took two thirds of the machine. Twelve sites started together had not settled after 150 s.
One such site patched by itself made about 300 moves a second at e25426a, and its leader with its etcd then took 0.5 to 0.6 of a core.

It needs the machine to itself. The run in the table was the third try on this code. The first ran beside an audit that had priority, and **failed**: I/O nodes waited up to 0.8 s
for a core, and 41,583 packets were lost. The second, on another machine, had not ended after 450 s, for a reason that we do not know.

## One-core VMs

Their network runs through the core, and takes far more of it than Perch does. Their speeds differed by a factor of 1.9. So the
scenarios differ from `fleet.yaml` in four ways: a site has 27 I/O nodes and not 16, packets linger for 8 ms, the load rises over 40 s, and a
quiet stretch comes before the first step. Median delay is then 19 to 28 ms, and probes are 11 to 37 ms apart at the 99th percentile.
This table is from the first run of a whole site, on 84 slower machines.

| at 2 million packets/s | core busy, by the VM's kernel | of which `perchd` or the lab | Mbit/s sent |
| --- | --- | --- | --- |
| I/O nodes | 38 to 92% | 4 to 14% | 136 to 242 |
| hosts (12 sampled) | 24 to 49% | 7 to 17% | 44 to 65 |
| the lab's 19 machines | 34 to 97% | 8 to 30% | 124 to 209 |
| the leader | 54% | 25%, with etcd | 3 |

**One site** has been run six times with 27 I/O nodes. The last five were on the same 85 machines. Measured from outside at the end of the last, the median one was 69%
busy and the busiest 88%, and none used over 16% of its memory.

| | commit | verdict | lost | reordered | longest drain, s | worst stall, ms |
| --- | --- | --- | --- | --- | --- | --- |
| [84 slower machines](runs/scale/site-slower-machines.json) | 6d5c449 | **failed** | 50,502 | 28,368 | 13.2 | 1,042 |
| [before the fixes](runs/scale/site-before.json) | ee01e91 | passed | 6,371 | 77,344 | 5.4 | 414 |
| with the first three | 609d4b8 | passed | 2,266 | 3,207 | 3.7 | 298 |
| [the same, slowed](runs/scale/site-slowed-first.json) | 609d4b8 | **failed** | 7,341 | 191,982 | given up at 37 | 415 |
| [with all five, slowed](runs/scale/site-slowed.json) | dd22e92 | **failed** | 4,746 | 16,350 | 14.8 | 2,002 |
| [with all five](runs/scale/site.json) | dd22e92 | passed | 0 | 0 | 4.1 | 153 |

The first run had four gaps of up to 604 ms as patching began, with some I/O nodes and some of the lab's machines nearly full. They were never traced.
The old code passed on the faster machines, so it is the machines that separate the first two rows.

To bring the faults of the 333 back, we ran `bench/slow_machine.py` on the hosts and controllers. It takes 30% of the core, and it stalled seven of the hosts for 600 ms each.
The first such run showed two more faults. In the second, no packet was lost before the kill or while patching, through four of the stalls. But another happened to come 0.8 s before the scenario's kill, so one
customer was promoted to the very host that then died, together with the leader. It had no new shadow yet, and its 30 sessions were restarted. No promise covers
that, but the scenario expects no reset, and so the run failed. All its losses came in the 50 s after the kill, and none were bystanders'.

**A site cut off** ([report](runs/scale/two-sites-cut-off.json)). Two small sites on 21 VMs, 10 ms apart each way, parted for 30 s. Passed. The far site's
43,641 routes went when the mesh's hold time ran out, and came back. Within the sites the cut lost nothing. Meanwhile the cut site lost a host
(a gap of 30 ms) and drained another (0.1 s, no loss).

**The two bad cases**, each on 26 of the 333 VMs. Both passed. [`drain-150`](runs/scale/drain-150.json) lost no packet, but took 34.6 s; see
[performance.md](performance-runs.md#small-machines). In [`crash-80`](runs/scale/crash-80.json) the machine of the host with 10 million routes was destroyed. No session was reset, the
backbone heard nothing, the longest gap was 113 ms, and everybody was protected again after 9.6 s. [An earlier run](runs/scale/crash-80-earlier.json) of it, at a990d8a,
**failed**: 38 s after the crash, five customers lost packets for up to 111 ms around moves for load. Its logs were not kept; [the journal](stalls-in-a-move.md) has the faults that can do this, and their fixes.

## Four sites

Each carried its 2 million packets/s while all its hosts were patched. Site 2 was cut off for 30 s meanwhile, and went on with it. No session was reset.
The verdict is **failed**: at least 60 gaps broke the 50 ms limit, the longest in the run lasted 186 ms, and around a move 96 ms. The first 40 s
lost 5,532 packets too, while the load rose and was being spread.

| | site 0 | site 1 | site 2, cut off | site 3 | one site alone, on the 84 |
| --- | --- | --- | --- | --- | --- |
| patched after, s | 123 | 112 | 225 | 122 | 76 |
| longest drain, s | 15.7 | 12.1 | **51.6** | 15.6 | 13.2 |
| worst stall, ms | 464 | 565 | 691 | 478 | 1,042 |
| worst loss around a move, ms | **60** | **94** | 0 | **96** | 3.5 |
| packets lost | 10,176 | 8,999 | 15,527 | 13,414 | 50,502 |

Three sites' drains are within 1.25 times the lone site's, but that ran at another commit and on other machines.

**The machines were nearly full.** Measured from outside the VMs, the median one was 84% busy with no step under way and 93% while patching, and the busiest
100%. None used over 16% of its memory. Their neighbours noted 55 silences of 150 ms or more. We gave the fastest machines to the I/O nodes and the
slowest to the hosts, and sent a datagram along every path of a site each 10 s, as this network stalls on paths that have been idle.

**Why it failed.**

- The 60 gaps that the report lists came at five moments, and at each a host had fallen silent for 400 ms, to one gate or to all. The packets of the
  first 72 ms were lost when its shadows were promoted. [A gate now sends them again](reclaiming.md). That also ended the reordering, which was 0.08% here.
- The hosts that were patched last had come to hold nearly twice their share of sandboxes, and their handovers had too little time for this network. That is the likely cause of the long drains, and
  of the 799 failed moves among 20,326. [Both are fixed](patching-a-busy-site.md).
- **Not explained:** one route took 40 s, for a customer of the cut site whose VPN spans sites. In the later run with a cut the longest took 0.3 s.

During the run `perch status`, `nodes`, `find`, `show` and `events` took 0.05 to 0.15 s over the four sites, and listing all customers 0.26 and 0.61 s. A peer's record was
at most 45 kB. The operator's was 1.1 MB; it is now [left in pieces](small-records.md) of at most 40 kB with the other machines.

## The bottlenecks met

| | seen as | what was done |
| --- | --- | --- |
| The busiest customers shared gates | 231,115 packets lost in a quarter of a site | [Placement follows load](following-load.md) |
| A busy site made itself busier | A whole site never reached time 0 | [Six loops were damped](a-busy-site.md) |
| Bytes through an I/O node | 610,593 lost [with 24 of them](runs/scale/site-24-io-nodes.json) | [Gates keep the payloads](parking.md), and 27 of them |
| A stream between every two hosts | 149,000 TCP segments/s with no traffic | [Batches wait for company](what-a-site-costs.md) |
| The lab's operator listed every customer | Up to a tenth of each leader's time | [It follows the changes](watching-a-fleet.md) |
| A stalled host was a crashed one | Gaps of up to 186 ms | [Its frames go to the stand-in](reclaiming.md) |
| Sandboxes piled up on unpatched hosts; handovers timed out; a copy crawled | Drains of up to 52 s | [Three changes](patching-a-busy-site.md) |
| Copying to a host that is full | Drains of up to 53 s | [Not solved](small-machines.md) |

## At ten times the size

On paper. More sites change nothing, as a site needs no other; `perch` and the page ask all at once. These are the limits of a site ten times as large.

- **Reflectors.** Each sandbox has a session to each, so 25,000 customers are 25,000 sessions and filters a reflector. Split the customers
  among pairs of reflectors, which meet in the mesh. A site's config would then need a pair for each customer.
- **The leader.** It looks at every customer once a second, and takes 0.15 to 0.4 of a core for 2,500. Ten times that is more than its one thread. Run ten
  sites in one building; that is what a cell is for.
- **Links.** Every gate comes to share a customer with every host, and each pair has heartbeats: 340 hosts are 34,000 a second at a gate. Cells
  bound that too.
- **One customer larger than a core.** A sandbox forwards on one thread, and has one gate. Its shadow already holds the same table and can forward,
  so flows could be hashed over read-only copies. Several gates are harder: the fence and the journal's mark are one place today.
- **Packet hardware.** With plain VXLAN a kernel socket bounds an I/O node. `runtime::Port` is where AF_XDP or DPDK would go. A gate needs only a VNI
  table, an epoch check and a header rewrite, which a switching chip can do; holding frames for a handover would stay in software.

## Release 0.1.0 is worse than dd22e92

A review played `site-small-machines.yaml` with seed 80417 on one set of 85 one-core machines, in the order shown. Both runs
of a1e777d were stopped early. No session was reset.

| | a1e777d | dd22e92 | a1e777d |
| --- | --- | --- | --- |
| packets lost before the first fault, at about 77 s | **12.0%** | 0.5% | **9.5%** |
| the first loss, as the load rose to its peak at 40 s | by 13 s | after 47 s | by 11 s |
| every host patched | not in 285 s | 124 s | |
| one I/O node sent, datagrams/s and Mbit/s | 9,343; 107 | 4,981; 201 | |
| the median machine, from outside | 98% busy | 92% | |

In the last run, two I/O nodes sent 3,300 and 5,100 small datagrams a second to switches, most likely probes. The fixes
between the two commits had never been run on many machines.

## Faults on separate machines

The commits of these runs were not recorded. They are older than d166386, and so than the fixes that [the journal](bugs/README.md) lists.

`scenarios/machines-fail.yaml` ran on 20 one-core VMs for four minutes, at 200,000 packets/s, with `--linger-us 4000`.
From outside we cut the power of one controller, of all three, and of a host; cut off a rack, and then a majority of the
controllers; and destroyed a host and an I/O node.

| | |
| --- | --- |
| sessions reset; unexplained updates; wrong routes | 0; 0; 0 |
| config | 2,401 changes acknowledged, 0 lost |
| packets | 52.9 million sent, 101,410 lost, 0 duplicated, 0 misdelivered |
| longest gap; slowest recovery | 1,029 ms; 2.1 s |

**The lab's verdict was nonetheless FAILED.** Customers that no fault had hit saw gaps of up to 127 ms at 72 s, and up
to 670 ms at 170 s. At those times `bench/machine_noise.py` saw machines fall silent by themselves, for 356 and
1,039 ms. We take that for the cause, but have no clean run to show it. Two earlier runs reset sessions; [the
journal](small-machines.md) says why, and what changed.

### I/O nodes that fail

`scenarios/gates-fail-small-machines.yaml` ran twice on 20 one-core VMs, for 150 s at 40,000 packets/s, with
`--linger-us 2000` and BFD at 3 x 300 ms for half of the 202 customers. Both verdicts were PASSED.

| faults, each to another I/O node | sessions reset | packets lost, of 7.7 million | longest gap | report |
| --- | --- | --- | --- | --- |
| cut off and then its power; its uplink; its power while the controllers were paused | 0 | 6,035 | 214 ms | [seed 1](runs/scale/gates-fail-1.json) |
| cut off and then its power, twice, once while the controllers were paused | 0 | 1,703 | 103 ms | [seed 2](runs/scale/gates-fail-2.json) |

The second run misses the goal of 100 ms by 3 ms, with a probe every 12 ms. The first has the lost uplink, whose goal is 500 ms.
