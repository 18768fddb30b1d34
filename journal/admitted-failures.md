# The failures that the journal admitted

Topic: runs. At 9a66ff08 the project's own records admitted 83 ways in which Perch fails, most of them in the costs of fixed bugs or in accounts of runs. This says which bug has each, what did not repeat, and what was not tried.

A linked entry says whether its bug is open, fixed or a limit. "Not tried" means that no attempt was made to repeat it, and not that it is gone. What did not repeat had one attempt, with one seed.

The scenarios that fail are KN117 to KN130, and are in `tests/scenarios/test_failing_scenarios.py`, but for KN122, [the audit's half hour](audit-of-the-second-release.md), which was not played again.
KN131, one failure of long-lived restart with FRR during moves, did not repeat in three runs.
KN132 is the scenarios that [passed only on a later try](every-scenario.md); they were not played again, and have no mark.

## Lost data

| id | what was admitted | where it stands |
| --- | --- | --- |
| KN1 | A damaged key hides a record from an export | [OS6](bugs/damaged-key-hides-a-record.md) |
| KN2 | A slightly old disk loses a write | [KN2](bugs/unexposed-old-disk.md) |
| KN3 | A change is acknowledged on one disk | [OS7](bugs/acknowledged-on-one-disk.md) |
| KN4 | A disk from before a sole survivor | [OS8](bugs/lineage-dropped.md) |
| KN5 | A gate's crash zeroes billing counters | [KN5](bugs/gates-crash-loses-billed-bytes.md). Disable and enable: not tried. |
| KN6 | A recovery ends a trial, drains, fences and quarantines | [KN6](bugs/restore-forgets-trials-and-drains.md), for the first two |
| KN7 | A leader's crash loses events | [KN7](bugs/event-numbers-are-given-out-again.md). The sessions' history: not tried. |

## Wrong answers

| id | what was admitted | where it stands |
| --- | --- | --- |
| KN8 | Packets leave by withdrawn routes in `reflector-reboot` | Put down to [LD7](bugs/route-goes-back-in-time.md); the scenario is [KN119](bugs/reflector-reboot-delays-packets.md) |
| KN9 | A route goes back to its old state | [LD7](bugs/route-goes-back-in-time.md); the scenario is [KN123](bugs/machines-fail-sends-unexplained-updates.md) |
| KN10 | Live routes are withdrawn in `crash-80-no-copy` | [KN10](bugs/crash-80-withdraws-live-routes.md) |
| KN11 | On starved hosts, packets take routes withdrawn 17 to 46 s before | Seen again, and [open](bugs/starved-hosts-forward-by-a-withdrawn-route.md) |
| KN12 | A crash restarts the sessions of a `protected` customer | Not tried. Probably the lab's old reading. |
| KN13 | A restarted border's routes go at once | [KN13](bugs/lost-borders-own-routes-go-at-once.md), [RV14](bugs/restarted-borders-routes-go-at-once.md) |
| KN14 | Late frames from a replaced gate | [LD9](bugs/lab-convicts-the-allowed-late-batch.md), [LD9b](bugs/late-batch-costs-packets.md) |
| KN15 | After a restore, a customer with sessions is shown `down` | Did not repeat in the simulator, 30 s after a cut between owner and gate. That had no restore. |
| KN16 | A drain is `done` while a quiet switch points at the node | [KN16](bugs/drained-while-a-quiet-switch-points-there.md). Missed sessions: not tried. |
| KN17 | A cut-off leader tells of a repair | [RC10](bugs/uncommitted-events.md). The deleted customer's return: not tried. |
| KN18 | A starved FRR drops routes | [G490](bugs/slow-frr-drops-a-restarted-sandbox.md) |
| KN19 | GoBGP floods withdrawals | [R31](bugs/gobgp-floods-withdrawals.md) |
| KN20 | Config and stations with no host | [RV15](bugs/config-and-stations-with-no-host.md), [RC9](bugs/former-partner-in-a-recovery.md) |
| KN21 | A border discards routes | A full one: [LD4](bugs/one-vpn-fills-the-borders.md). A new customer's minute: [KN21](bugs/new-customer-waits-for-a-refresh.md). |
| KN22 | Another vendor's PE has the same RD | [KN22](bugs/other-pe-with-the-same-rd.md). The forgotten replacement: not tried. |
| KN23 | An RD looks like a label | [KN23](bugs/rd-is-read-as-a-label.md) |
| KN24 | EVPN: a reused MAC address, a loop, forgotten moves | [KN24](bugs/evpn-reused-mac-after-a-crash.md), [CT5](bugs/evpn-conflict-outlasts-the-move.md). The count of moves: not tried. |
| KN25 | `protected` outlasts a fault | In the simulator, for 0.59 s after a cut between owner and shadow, and 0.27 s after the standby lost its switches. The manual allows 0.7 s. Lossy switches and links: not tried. |
| KN26 | Faults that the status misses | [KN26](bugs/empty-flood-list-is-healthy.md), for an empty flood list. The others: not tried. |
| KN27 | Live routes go after a reflector's outage | [KN27](bugs/late-reflector-waits-for-an-absent-sandbox.md). The short offer: not tried. |
| KN28 | A removed circuit's last words are sent once | [KN28](bugs/lost-cease-is-not-repeated.md), for the Cease |
| KN29 | A drain reorders packets | Did not repeat in the simulator: none of 12,480 in a host's drain, nor of 57,480 in a gate's. The real kernel: not tried. |
| KN30 | A renewed session is blamed on the path | [G550](bugs/renewed-session-is-blamed-on-the-path.md) |
| KN31 | A clear is done twice, or audited wrongly | [KN31](bugs/audit-log-has-a-clear-that-never-was.md), for the audit log |
| KN32 | Counters miss packets with no mark | Not tried |
| KN33 | A new leader forgets the peak | [KN33](bugs/new-leader-forgets-the-peak.md). Memory shares and racks: not tried. |

## Security

| id | what was admitted | where it stands |
| --- | --- | --- |
| KN34 | `core.remote_subnets` is empty by default | [Fixed](bugs/tunnels-to-another-site.md) |
| KN35 | Two owners after a restore | [KN35](bugs/restore-misses-a-new-gate.md) |
| KN36 | Strangers still exchange routes | [KN36](bugs/ninth-partner-admits-strangers.md), beyond eight partners. The other ways: not tried. |
| KN37 | The API does not check between sites | [KN37](bugs/api-gives-away-another-sites-prefix.md) |
| KN38 | A flood fills a receive queue | [KN38](bugs/full-receive-queue-drops-blindly.md), [KN38b](bugs/receive-queue-overflows-before-it-is-shared.md) |
| KN39 | Forwarded packets pass no firewall | Not tried. [The manual](../docs/perchd.md) says so. |
| KN40 | RPKI fails open | [KN40](bugs/rpki-fails-open-after-a-move.md), [KN40b](bugs/restart-forgets-rpki-data.md). Held withdrawals: [CR3](bugs/first-rpki-cache-stops-routing.md) is a relative. |
| KN41 | A revoked first token works again | [KN41](bugs/first-token-on-new-machines.md) |
| KN42 | The revocation list is copied by hand | Not tried. [The manual](../docs/security.md) says so. |
| KN43 | A partner can announce another's prefix | [KN43](bugs/partner-announces-anothers-prefix.md), [KN43b](bugs/partners-on-one-target.md) |
| KN44 | A stored empty condition matches all | Not tried. By reading, no release could store one. |
| KN45 | What a stolen key can do | Not tried |
| KN46 | Exports exceed a gateway's limits | [KN46](bugs/exports-beyond-a-gateways-limit.md) |
| KN47 | False tokens are not rate-limited | Not settled. One client's 3,000 false tokens got no 429, but it reached only 29 requests a second, and one token repeated got none either. |
| KN48 | BMP's withdrawals, EF, and secrets in the clear | Not tried |

## Crashes and hangs

| id | what was admitted | where it stands |
| --- | --- | --- |
| KN49 | A host aborted in a move | [G591](bugs/copy-meets-an-announcement.md). The fleet, and 10,000 customers: not tried. |
| KN50 | A running majority refuses changes | Not tried |
| KN51 | No leader for 105 s | [KN51](bugs/slow-etcd-is-taken-for-none.md) |
| KN52 | A hang ends a third host | Not tried |
| KN53 | A border's round takes 238 ms | Probably [LD2](bugs/border-works-in-one-step.md). Its own run: not tried. |
| KN54 | A full host exceeds its memory limit | Not tried |
| KN55 | After a recovery, a silent I/O node stops all repair | On purpose, against two owners: [N19](bugs/era-waits-for-ever.md). `tests/controller/era_wait_test.cc` asks for that wait. |
| KN56 | An empty controller is slow to vote | Not tried |

## One ordinary fault, or plain load

| id | what was admitted | where it stands |
| --- | --- | --- |
| KN57 | A gate is too slow for its BGP | [G503](bugs/gate-too-slow-for-bgp.md) |
| KN58 | The fleet on 1,000 machines | [KN58](bugs/fleet-loses-packets-and-sessions.md) |
| KN59 | `full-site` loses packets | [KN59](bugs/full-site-fails-a-drain.md) |
| KN60 | Losses with no fault | [KN60](bugs/one-customer-loses-packets-with-no-fault.md) |
| KN61 | A patch overloads the other gates | [KN61](bugs/patch-overloads-the-other-gates.md) |
| KN62 | A border's shadow is behind | [RV16](bugs/borders-shadow-is-behind.md) |
| KN63 | Fast BFD behind EVPN, in a large site or with far routers | Not tried |
| KN64 | Announcements come late | [B55](bugs/paced-announcements-come-late.md) |
| KN65 | Gate and shadow are parted from the rest | [KN65](bugs/parted-gate-and-shadow-reset-bfd.md) |
| KN66 | Packets take one thread in a capture, or with no lease | Not tried |
| KN67 | An overloaded gate sheds no light customer | Not tried |
| KN68 | No room is kept for a border to grow | [KN68](bugs/border-outgrows-its-host.md) |
| KN69 | Taking BFD off resets a session | [KN69](bugs/taking-bfd-off-resets-the-session.md) |
| KN70 | The upgrade from 0.1.0 restarts sessions | Not tried. [An accepted cost](upgrade-from-the-first-release.md). |
| KN71 | A lossy or narrow link | Did not repeat in the simulator: an owner's link that lost 10, 30 or 50% for 4 s cost none of 4,049 packets. The rest: not tried. |
| KN72 | A lone customer blocks a drain | [U10](bugs/lone-customer-blocks-drain.md) |
| KN73 | Shared loss moves a gate; a drain takes a last standby | The second did not repeat in the simulator: a customer that ignored the third node's probes got it as its standby. The first: not tried. |

## Two faults, or starved CPUs

| id | what was admitted | where it stands |
| --- | --- | --- |
| KN74 | No I/O node reaches the owner | [P12](bugs/last-io-node-cut-from-owner.md) |
| KN75 | A busy site does not settle | [L8](bugs/busy-site-does-not-settle.md) |
| KN76 | A slow border leaves clients silent | The silence did not repeat in two simulated runs, with 303 and 703 customers, 20,000 changes a second and hosts stopped for 90 and 95% of the time. Nor did it in `slow-hosts-under-churn`, seed 36686, at 4,000 packets a second on three busy cores. Routes were still late, by 37 s in the first run and 102 s in the last, for which no bound is promised. The last failed otherwise, which was not traced: its crash restarted one large customer, whose routes border B then withdrew, and one change of config was never in effect before the next replaced it. |
| KN77 | A standby has missed a change | [KN77](bugs/stale-standby-resets-bfd.md). The slow shadow: not tried. |
| KN78 | A static route waits for BFD after both hosts are lost | [KN78](bugs/static-route-waits-for-bfd.md) |
| KN79 | Resets on starved machines | Not tried |
| KN80 | All I/O nodes stall | Not tried |
| KN81 | Loss as a flood begins | [Z22b](bugs/light-loss-as-flood-begins.md) |
| KN82 | A faltering switch moves gates | [L14](bugs/faltering-switch-moves-busy-gates.md) |
| KN83 | Waiting packets are lost | [G301](bugs/new-gate-lacks-waiting-packets.md) |

`Etcd.APulseBeatsOnlyForALeaderThatIsWorkingAndNotForEver` failed once under the sanitizers, on a busy machine, with one beat in its second where it wants two. A beat waits up to 500 ms for etcd, so one slow commit may explain it. That was not confirmed. The test also spent part of that second on a TLS handshake, which a controller's pulse never does, so it now connects first. Its limits are unchanged.

At 1718d08b `test_two_sites_behind_borders_are_patched` and `test_a_site_is_patched_a_rack_at_a_time` failed in one run of all tests, side by side on different cores, as the lab offered 2 to 3% too few packets. They also reordered 680 and 103.
Their nodes took two to three times the CPU time that the same programs took on an idle machine, where 3a4c58bd took as much as those. So the machine was slow just then, and [the lab dropped what it had missed](bugs/lab-drops-the-load-that-it-missed.md). The tests are unchanged.

## Seen before 0.3

These were read from the lab's reports afterwards. It counts a packet at a wrong exit of its own VPN together with one that reaches another customer, and describes only the first few of each customer.
**No packet that it described had left its VPN.** One that it also counts as having taken a withdrawn route is known to have stayed in it.

| run | misdelivered | known to have stayed | what the lab saw |
| --- | --- | --- | --- |
| `gate-silent`, seed 70110 | 33 | 33 | [IR1](bugs/withdrawn-routes-as-a-border-returns.md) |
| `perch-sim 5100643`, the one of 6,000 fresh seeds that failed | 1 | 1 | In a partition of 3 s it took a route whose withdrawal had been read 2.3 s before, and that no peer had heard. The lab allows 2 s. Not traced further, nor played on an earlier release. |
| `perch-sim 5210640`, the one of 12,000 more | 1 | 1 | Amid two partitions and a crash, its router's session was lost. It took a covering route to another of its customer's routers, and not a longer one to the backbone. Not traced. |
| [The restart of large borders](bugs/large-border-cannot-change-build.md), on three cores | 1 | 1 | It went to its own router, whose withdrawal of 68 s before no peer had heard. The lab never saw the sandbox read that, and routes were up to 194 s late. That is [KN11](bugs/starved-hosts-forward-by-a-withdrawn-route.md)'s symptom. |
| `two-half-sites-small-machines`, seed 130101 | 1 | 1 | At an overloaded gate, it took a route that had been withdrawn 2.5 s before, and that no peer had heard withdrawn. The lab allows 2 s from its reading. |
| `site-small-machines`, collapsed, with 30,806 resets | 20 | 16 | The first of each of four customers missed a change that no peer had heard, by under 0.5 s more than the lab allows. Twice a router's old connection also spoke after a new one had replaced it, which the lab takes for a sign of a second owner. Neither was traced. |
| Twelve joined sites on a few cores, twice, with 2,280 and 6,718 resets | 27; 50 | 23; 27 | They took a covering route to the backbone in place of their router's. Its session had probably ended unseen. Not traced. |
| [Two gates too slow to read their bundles](dropping-as-it-is-read.md), before and after the fair rate | a few | **not known** | The reports were overwritten. One more such run, at adbeba58, lost 43% of 4.6 million packets and misdelivered none, but it also reset no session. |

`controllers`, with seed 287811 on saturated cores, counted 71 of 5,000 acknowledged changes of config as lost. Each had gone unseen at the reflectors for over 5 s when its customer's next change replaced it.
No customer went back to an older version, and each ended with its last acknowledged one. The changes that were seen took up to 108 s. So none is known to have been lost, though the lab does not read them back from the store.
Its 16 unexplained updates may be [XD6b](bugs/route-goes-back-when-the-faster-border-is-lost.md).
