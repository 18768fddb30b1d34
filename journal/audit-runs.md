# The audit's runs up to release 0.1.0

Topic: runs. Every run of the audit up to release 0.1.0, what each found and missed, and the reviews of changed tests.

[The audit's README](../tests/audit/README.md) says how it works.

## What it found

1. **An operator could not see whether a controller votes.** Turning on TLS had closed the path that the instructions
   named. `GET /v1/nodes` now says it.
2. **FRR kept dead routes for 151 and 157 s.** The reflector config that `perch` printed turned on long-lived restart. When
   our restart time ran out on 20,000 routes, FRR 8.4 froze for 43 and 50 s. That line is gone. The checker first missed this, as a frozen
   reflector answers no questions; it now counts that time. To repeat: `--minutes 0.1 --only kill_all_hosts`.
3. **A controller fell silent after its clock was set back,** and was still so 120 s later. gRPC's timer thread sleeps until a time of day.
   `src/daemon/etcd/timer_guard.h` now wakes it. `test_audit.py` has the case. The clock was shifted inside the process;
   that a real step does the same is argued, not tried.
4. **A request that had timed out undid a later change.** The client repeated it, made the next change, and then the first
   try arrived; seen in two runs on a starved machine. [The API](../docs/api.md#repeating-a-change) had called repeats always safe. It now has tickets.
5. **A deposed leader turned away a good token** (seed 102). Under packet loss it did not yet know of its successor, and answered 401 from its
   own list 25 ms after the successor had acknowledged the token. It would have honoured a revoked one likewise. Fixed in f0ad752, with a test in
   `tests/controller/leadership_test.cc`.

Six more reports were the audit's own mistakes: a fault timed from before its victim was chosen (seed 9), a move
between two looks at the API (seed 10), and the gap behind a reset that was itself excused (seed 14). In seed 101 two customers lost 80 ms of
packets from the backbone while two others were down. All four shared one sending socket, which packets that wait for ARP can fill. That is
the likely cause, though the record cannot show it; each now has its own. In seed 105 a closed session's last bytes came after its
successor had begun, and passed for a second owner's. They had first been sent into a cut link, behind which the capture then lay. An edge now also
captures in front of a cut, and the check was left as it was. In seed 114 the same came of 50% loss between an owner and its gate, where no
capture can see. The logs show one owner and one epoch throughout. So `one_voice` now lets such a goodbye pass, if it ends at once in a NOTIFICATION and a
FIN with nothing behind it, no more than 10 s after the new session began, and either that FIN was seen in time, or the epoch cannot have changed since 10 s before the session fell silent.
No fault excuses it.

**Open.**

- **Gates can be moved onto an I/O node that cannot carry them, or left there.** On one-core VMs, draining two of the four I/O nodes at once put so much on a third that its customers lost
  most of their packets for up to 6.7 s (seed 67630, at 371 s). After some nodes were killed together, one I/O node was still starved 25 s later while the other three were nearly idle, and gaps of 4 to 7 s
  followed (seed 44290, from 1,742 s). The likely cause is that the leader calls no node busy below 50,000 packets/s, and these were starved at a small part of that. An overloaded I/O node
  [is not promised anything](../docs/guarantees.md#isolation-and-overload), and the checker excuses a node that waits for a core, so neither counts as a violation.
- The fix for finding 3 calls a function that gRPC exports but does not document.

### What it had missed

Two clean hours at 26567d6 missed twelve faults that others then found. The audit has since learned the faults and checks above, and was
run again on that product (ab2c139), without the lab:

| episode | violation on the old product |
| --- | --- |
| `cut_between_controllers` | `available`: two healthy controllers took no change for 33 s |
| `lose_a_minority_of_disks` | `available`, `recovery`: three of five never had a leader again |
| `lose_most_disks` | `revisions`: four were given out twice |
| `routers_never_return` | `dead_route`: 136 s |
| `kill_forwarders`, under a leader 130 s old | `withdrawal`: the reflectors lost the routes of all four customers |
| `cut_between_gates` | `loss`: 827 ms in a planned move |
| `reject` | `one_voice`, `undone`: two owners |
| `cut_uplink` | `false_health` |

That is five of the twelve, and the lost uplink. It has no episode aimed at the others: a slow gate move under heavy load, a prefix limit in graceful restart, duplicates behind a flooding
switch, a shared route target, a narrow MTU, timers that were accepted but too long, and a reflector that restarts. The old product has no standby, so it also fails `substance`.

### What it had missed at d166386

The audit found none of the bugs that [promises.md](../tests/audit/promises.md) names at that commit. It has since learned the requests and episodes below, and each
was played on those programs, without the lab:

| request or episode | seed | violation at d166386 | bug |
| --- | --- | --- | --- |
| late requests | any | `late_request`, `undone`, `revived_token` | K3 |
| a stale file; an empty condition; a deleted customer's address | any | `access`: each was accepted | G9; K7; G1 |
| `crash_a_sole_survivor` | 11 | `members`: the survivor differed from the others | S1 |
| `hang_etcd` | 14 | `false_health` | S6 |
| `restore` | 14 | none: this is the control | |
| `restore_with_nodes_cut_off` | 15 | `one_voice`, `epochs`, `undone`, and 84 resets | K2 |
| `restore_after_an_election` | 14 | `one_voice`, `epochs`, and 95 resets | S4 |
| `sole_survivor_with_nodes_cut_off` | 15 | `revived_token` | G3 |
| `refill_a_cut_off_host` | 12 | `died`: the leader | N1 |
| `drain_beside_a_dead_gate` | 17 | `unsafe_drain` | N9 |
| `lossy_uplink`; `lossy_link` | 12 | `false_health`; `reset`, `withdrawal` | O4 |
| `cut_owner_from_leader`; `deafen_the_leader` | 16; 12 | `in_effect`: not for 25 s | N12; S5 |
| `crash_beside_a_cut_shadow` | 12 | `unprotected` for 26 s, and then `reset` | Q13 |
| `stall_customers_hosts` | 12 | `reset` | Q9 |
| `kill_the_replacement` | 16 | none | |
| `gate_after_a_promotion` | 31009 | `second_fault`: down until the fault ended | K4 |
| `restart_hosts_of_a_gate_without_orders`; `lose_gate_and_shadow` | 31008 | `second_fault`: down until the fault ended | O5; Q2 |
| `kill_gate_and_shadow`; `kill_gate_and_owner` | 12; 16 | `ownerless` | Q2 |
| `kill_customers_hosts`, of `brief` | 17 | `rebuilding`: 1.4 s | Q5 |
| `overload` | 13 | `loss`: another customer's, for 258 ms; with the lab and seed 7205, for 15 s | L1 |
| `storm` | 13 | `storm`: the route was held for all 125 s | R1 |

Later it learned the tour `around`, and to check what the operator is told:

| episode | commit, seed | violation | bug |
| --- | --- | --- | --- |
| `strangers` | d166386, 21 | `loss` for 155 s, `reset`, `recovery` | X1 or X3; they are played together |
| `lose_both_reflectors` | d166386 and 725df62, 21 | `false_health` | K17 |
| `narrow_uplink` | 725df62, 22 | `narrow_gate` | K6 |
| `patch` | 725df62, 21 | `patch`: it stopped with nothing wrong, in one of two runs before the fix | B10, which was new |
| `crash_beside_a_deaf_shadow` | 3b6f6b2, 9102 | `false_protection` | N5 |
| `lossy_link` | 7a9f326, 9103 | `false_health`, `false_wait` | O4 |
| `stall_customers_hosts` | 7a9f326, 9103 | `reset`, in a gate's move | what was left of Q9 |

`lose_a_reflector` and the guest's `memory_mb` have shown no bug. Three reports of that time were the audit's own mistakes, and were judged again: a move
just after a narrow path had been mended, a drain that rightly waited while every I/O node was overloaded, and a last write that a change on trial had kept out.

One report at d166386 was the audit's own mistake: FRR kept a deleted customer's routes during the delay of updates with which it starts. The audit now waits that out.
Two at e8850d6 were its own too: when heavy loss ceased to excuse a reset, a light loss had by mistake ceased to excuse the packets that it drops.

At 880075b `--tour store --seed 41` found a new bug: [a restore forgot what was held for deleted customers](bugs/restore-forgets-holds.md).

With `twice`, the narrower excuses and the probes it found seven more from eff0256 on: B15 to B21. [The journal](bugs/README.md) has each.

## Runs

### At c02cad9

[The promises](../tests/audit/promises.md#the-latest-check) rest on these. Each ran once, on four cores of a shared machine, while other tests ran. In `brief` some machine stalled for long enough to count as a fault in 97 s of 609, and in `around` in 61 s of 376.

| run | the lab's load | faults | time in which a loss was excused | violations |
| --- | --- | --- | --- | --- |
| `--tour brief --seed 94201` | yes | 41 | 19% | `rebuilding`: T16, and probably T14 |
| `--tour twice --seed 94202` | no | 20 | 18% | `second_fault`, `loss` and four of `reset`, for one outage: C1 |
| `--tour store --seed 94203` | yes | 11 | 20% | none |
| `--tour around --seed 94204` | yes | 10 | 10% | none |
| `--tour lasting --seed 94205` | yes | 13 | 20% | `ownerless`: Q2 |
| `--tour heavy --seed 94206` | no | 2 | 6% | none |

**The violations.** In seed 94201 a customer lost both hosts, and packets for 3.8 s. Its replacement was named after 2.5 s, which matches the leader's wait for hosts that may have died of a change; one had been stored 40 ms after the kill.
In seed 94202 a customer lost its owner and its standby with no controller up, and was down for 13 s. In seed 94205 one lost its gate and its owner, and was down until they returned after 20 s.

**Among what was excused,** `twice` had two outages of some 14 s in which customers lost gate and shadow with no leader (Q2), and `store` one of 29 s in a partition during a restore. The rest was not read.

**32 of 33 probes passed.** That of P128 failed for a deletion, and was not repeated. Its request must arrive before the leader notices that it is cut off. One that is later gets a true 503, where the probe demands 504. That race is not mended.

**The cases** of B47, V23 and Z60 passed, once each.

### At 12ed523, without the lab's load

| run | outcome |
| --- | --- |
| `twice`, `heavy`, `store` and `around` (seeds 93112 and 93114 to 93116) | No violation. `twice` excused an outage that was Q2. |
| `lasting` (93113) | three of `ownerless`: Q2 |
| `brief` (93117) | one of `rebuilding`: T14 or T16. A reset that it excused became [H26](bugs/new-term-waits-afresh-for-a-silent-shadow.md). |
| `routers_never_return` (93118) | It miscarried, killing 5 nodes of 11 ([C16](bugs/audit-plays-half-a-blackout.md)), and so showed C1. |
| the probes | 32 of 33 passed; that of P128 lost its race. |

Three runs with the lab's load (93101, 93106 and 93109) were invalid, as their nodes were starved, and one (93102) was aborted.

### From 532df80 to 12ed523

[The promises](../tests/audit/promises.md#the-latest-check) that give these commits rest on these. Each ran on six cores of a shared machine, at raised but not real-time priority, and with the lab's load. Other tests ran on the same cores, and the machine's load was 50 to 105.

| commit | run | faults | time in which a loss was excused | violations |
| --- | --- | --- | --- | --- |
| 532df80 | `--tour store --seed 86403` | 11 | 7% | none |
| 532df80 | `--tour twice --seed 86404` | 20 | 23% | `second_fault`, two of `loss` and four of `reset`, for one outage: C1 |
| 532df80 | `--tour around --seed 86405` | 10 | under 1% | none |
| 532df80 | `--tour brief --seed 86402` | 41 | 4% | none |
| fb28427 | `--tour lasting --seed 86406` | 13 | 13% | two of `ownerless`: Q2 |
| 12ed523 | `--tour brief --seed 86409` | 41 | 6% | none |
| 12ed523 | `--tour store --seed 86410` | 11 | 16% | none |
| 12ed523 | `--tour around --seed 86411` | 10 | under 1% | none |
| 532df80 | `--minutes 60 --seed 86401` | 349 | 31% | **36,908:** one each of `rebuilding` and `drain_failed`; in one episode, 54 of `withdrawal`, 2 of `false_state` and 36,850 of `unexplained_update` |

**The violations.** In seed 86404 two customers lost their owner and their standby a second after all controllers, and were down for 14 s, until there was a leader. That outlasted their hold time. In seed 86406 a customer twice lost its gate and
its owner together, and was down for 20 s, until they returned. The record has those seats in each case.

**The hour failed, for one violation that was Perch's.** It had 868 finished drains, 8,350 moves, 64,482 acknowledged changes and 5.8 million packets. No check of config, of one owner or of stray packets failed, and no reset was convicted.

| at | violation | cause |
| --- | --- | --- |
| 1,450 s | `rebuilding`: 1.5 s lost with both hosts | Perch's. For 0.27 s there was no host (T16). Then each flow came back only with its peer's UPDATE (T14). |
| 1,603 s | `drain_failed`: no other I/O node could be a standby | The audit's ([C9](bugs/audit-convicts-a-drain-after-a-loss.md)). The only one left had lost packets until 10 s before, and its links were still graded so. |
| from 2,327 s | `withdrawal`: 30 s into `routers_never_return`, the reflectors lost two customers' routes | The audit's ([C8](bugs/audit-convicts-a-partial-blackout.md)). They had neither hosts nor a leader, and the 30 s that [a replacement offers](second-loss.md) ran out. |
| 2,360 s | `false_state`: two customers were shown as serving in an outage | The audit's (C8). Both ran on, and lacked only their routers, as was shown. |
| 2,434 s | `unexplained_update`: the second of those announced its routes again as its routers returned | The audit's (C8). It had withdrawn them when it lost its routers. |

The last three are of one episode, which should kill all eleven nodes, and by the record missed an I/O node and a host. Most likely they were late, and stayed out ([C16](bugs/audit-plays-half-a-blackout.md)). With the fixes of C8 and C9 the same record has only the first violation. No row rests on this run.

**What the excuses hid.** The second checker read all these records. It found no stale read, no packet that came twice or strayed, and no route that came back after its withdrawal. Of what the hour excused, only a little was looked at. Among what the tours excused:

| seed | | bug |
| --- | --- | --- |
| 86404 | Five times a customer lost its gate with its owner, or with its shadow while there was no leader, and was down for 13 s, until they returned. | Q2 |
| 86403, 86410 | For 28 s a partition parted both I/O nodes of a customer from both its hosts, during a restore. | none |
| 86406 | Both hosts of two customers were stopped for 2 s. The one with a hold time of 3 s had its sessions restarted, and lost packets for 2.8 s. | none |
| 86406 | Both hosts were killed, and 2 s later another. The customer lost packets for 3.8 s. | T14 or T16 |

**All 33 probes passed** at fb28427, at the first try. The tests that the promises name were not run for this check.

**The cases of bugs** were played again, most without their controls: those of the 25 fixed bugs that had broken a row at 8878b0a, and those of A62, A64, A66, B46, U16, U17 and Z59. Each row gives the commit. All passed but these four:

| case | why it failed |
| --- | --- |
| A72 | It waits for each controller to rejoin, and since the fix one with another cluster's disk waits for the rest. A form that allows for that passed, with every disk kept. |
| Z51, with a drain of one of two machines | At 532df80 the drain was refused, which the case does not expect. That refusal has since been undone: Z60, which was open then. Its form without racks passed, and again at 12ed523. |
| A55, with a deletion and a rollback | The rollback is refused, as A56's fix intends. Its plain form passed. |
| B42, from a neighbour's own address and port 179 | **The circuit's session was reset by BFD.** The fix leaves that, as its entry says. Three floods from a stranger's address reset nothing. |

A64's case first passed without showing anything, as the hold that it waits out had not ended after 230 s. That log was not kept. In three repeats at fb28427 and 12ed523 it ended after 116 s, and in a fourth, on starved controllers,
120 s after the last of several elections, as [documented](../docs/config.md#sharing-a-route-target). A fifth stopped when it found no leader. The last of the three was the whole case, which passed.

### Two withdrawals that were not explained

In seeds 93106 and 93107, each on three crowded cores, the audit convicted a `withdrawal` (P73) after a customer had lost both hosts. For 2 to 3 s the FRR 8.4 reflector lacked that customer's routes. BIRD kept them.

FRR answered the replacement's first connection with a Cease (6/7). On the second it took over a second to send its OPEN, sent a KEEPALIVE, and within 100 ms closed with no NOTIFICATION. The third held. In the capture of 93106 Perch sent only
an OPEN and KEEPALIVEs on the second, and the OPEN had the restart and forwarding bits set, as on the connection that held. So nothing shows Perch to be wrong, but why FRR closed is not known.

It closed three more such sessions, of customers with no routes. It closed none of 528 in another run, and none of 158 with its debug log on (seeds 93108 and 93109). A longer wait after the Cease was not tried.

### At 8878b0a

[The promises](../tests/audit/promises.md#the-latest-check) that give this commit rest on these. Each ran on five cores of a shared machine, beside other tests and builds, and with the lab's load unless the row says otherwise.
Hosts and I/O nodes were given real-time priority, in place of cores of their own, except in `heavy`.

| run | faults | time in which a loss was excused | violations |
| --- | --- | --- | --- |
| `--tour long --machines 17 --seed 79311` | 10 | 48% | 28 of `withdrawal`, by the audit's mistake (R30); the oldest dead route 69 s |
| `--tour brief --seed 79312` | 41 | 18% | `rebuilding`, for 1.5 s: T14 or T16. Five of `loss` and two of `reset` while the machine stalled; see below. |
| 14 episodes of `brief`, from `cut_uplink` to `kill_controllers`; `--no-lab --seed 79313`, on three cores | 18 | 4% | `rebuilding`, for 1.9 s: T14 or T16. `substance`: `old_disk` struck nobody. |
| `--tour twice --seed 79305` | 20 | 19% | `second_fault` and `loss`, for one outage: C1 |
| `--tour lasting --seed 79306` | 13 | 8% | `ownerless`: Q2 |
| `--tour heavy --seed 79308` | 2 | 3% | none |
| `--tour store --seed 79304` | 11 | 15% | none |
| `--tour around --seed 79303` | 10 | under 1% | none |
| `--tour long --machines 17 --seed 79301` | 5 | 34% | `available`, for 47 s; `substance`: two episodes struck nobody. The oldest dead route 110 s. |
| `--tour brief --seed 79302` | 35 | 10% | `drain_failed` five times, for want of a leader; `substance`: four episodes struck nobody |

**The last four ran two at a time** on six cores, which were full. In the last two, controllers then took up to 1.9 s for steps that needed 30 ms of a core, and lost their etcd members.
No row rests on those two. Played alone, neither tour failed those checks. There was no time for a random run.

**The stalls.** In seed 79312, from 145 to 435 s, nodes stalled together again and again in spite of their priority, twice for over 10 s. The five losses, of 51 ms to 2.4 s, and the two resets, of the customer with
a hold time of 3 s, each came with such a stall. That it was their cause is likely, but not proved. Seed 79313 played those episodes again, and had none of them.

**The audit's mistake.** In `routers_never_return` the replacement rightly had the reflectors drop the absent routers' routes. No capture shows those sessions' end, so `withdrawal` convicted it from 104 to 110 s.
With R30's fix the same record has no violation.

**What the excuses hid.** The second checker read all these records but that of `heavy`. It found no stale read, no packet that came twice or strayed, and no route that came back after its withdrawal. Among what was excused:

| seed | | bug |
| --- | --- | --- |
| 79305 | A customer that lost its gate and its owner was down until they returned, 12.5 s later. | Q2 |
| 79304 | For 28 s a partition parted both I/O nodes of a customer from both its hosts, during a restore. | none |
| 79306 | Both hosts of the customer with a hold time of 3 s were stopped for 2 s. They were replaced after 1.5 s, which restarted its sessions. | none |
| 79313 | A controller on an empty disk took 28 s to vote again. | not traced |

**The cases of bugs** that were fixed since 1e0f3d6 were played again, but for Z48's, with most of their controls: 39 passed and 8 failed.

| failures | why |
| --- | --- |
| 4 | Z47, A55 and M5, which were open; and a flood from port 179, as in B42 |
| 3 | They waited for a leader after a forced start had been given up. Since Z49's fix that site waits for an operator, and says so. |
| 1 | The rollback that had shown Z43 is now refused. |

**The lab** played three scenarios at 30,000 packets/s, and the first two with 20 bystanders in place of 300. All but the last report called the machine too busy for good figures.

| scenario | seed, cores | outcome |
| --- | --- | --- |
| `drain-150.yaml` | 79321, eight | passed: 150 moves, no reset, no update, none of 2.3 million packets lost |
| `crash-80.yaml` | 79322, eight | passed: no reset, no update, none of 2.3 million packets lost |
| `crash-80-no-copy.yaml` | 79323, three | **failed:** a node waited for a core in 100 of 170 s, the tables were not sent by 80 s, and End-of-RIB withdrew 3.4 million live routes |
| the same | 79323, eight | passed: no withdrawal, and 414,025 updates in the busiest second |

**The 33 probes passed, and so did the tests that the promises name, but not all at the first try.** Four probes, and one test each in `cli/test_revisions.py` and `interop/test_crashes.py`, first failed beside a test
of a crash loop, while every process on their cores froze for 950 ms at a time. That was a new bug, I5. One of `cli/test_quarantine.py` failed then too, and was not run again.
One of `web/test_page.py` first found a site without a leader, on cores that it shared with an audit.

### At 1e0f3d6

[The promises](../tests/audit/promises.md#the-latest-check) that give this commit rest on these. Each ran on five or six cores of a shared machine, beside other tests and builds, and with the lab's load.
Hosts and I/O nodes were given real-time priority, in place of cores of their own, except in `heavy`. **Every run exited with 1.**

| run | faults | time in which a loss was excused | violations, but for the 409s |
| --- | --- | --- | --- |
| `--tour brief --seed 68201` | 40 | 5% | `rebuilding`, for 4 s: T14 or T16. `drain_failed` twice; see below. |
| `--tour store --seed 68202` | 11 | 7% | none |
| `--tour twice --seed 68203` | 20 | 21% | `second_fault` and `loss`, for one outage: C1 |
| `--tour lasting --seed 68204` | 13 | 12% | `ownerless`: Q2 |
| `--tour around --seed 68205` | 10 | under 1% | `patch`: the intruder's own claim had not been given back, so the patch was rightly refused, and none was played |
| `--tour heavy --seed 68206` | 2 | 15% | `loss`: a light customer, for 0.3 s of a flood, as in B21 |
| `--tour loss clock_set_back clock_set_back --seed 68209` | 4 | 2% | none |

First tries of `brief` and `heavy` did not start, as the disk was full. There was no time for `long`, and with it five controllers, or for a random run.

**The 409s.** Each run also had one to five violations of `access`, 20 in all, which were the audit's mistake. It expected 200 for a dry run, which since A36's fix is refused during a trial. Each lay inside one.

**The two drains.** One was blocked for want of a standby, 6 to 11 s after another I/O node had stopped losing packets. That fits the 10 to 15 s for which such a path is [doubtful](../docs/paths.md). The other was refused
because no controller led for some 7 s after two had restarted, with the machine's load near 100. Neither cause was proved. In seed 68209 the site was well within 2.3 s of such restarts.

**What the excuses hid.** The second checker read all these records but that of `heavy`. In the five tours it found no stale read, no packet that came twice or strayed, and no route that came back after its withdrawal. Among the excused losses:

| seed | loss | bug |
| --- | --- | --- |
| 68203 | Customers that lost their gate and their owner, or their gate and their shadow with no leader, were down until those returned, 12 to 15 s later. | Q2 |
| 68202 | For 29 s a partition parted both I/O nodes of two customers from both their hosts, just after a restore. | none |
| 68209 | While its owner's host lost packets, a customer lost three in four for all 4 s of the fault. | not traced |

**The cases of bugs** were played again, with their controls: 163 passed, 31 failed, and three were cut short for want of time.

| failures | why |
| --- | --- |
| 20 | Z34 and B39, which are open; B36, B37, B38, R25 and Z40 to Z45, which were fixed after this commit. A rollback to a pool that another site has since taken also passed with no word. |
| 7 | They expected words or steps that a fix had changed, or lacked a flag. Six were mended and played again; one of those then showed Z40. The seventh asks for advice that A39's fix took away. |
| 3 | Their config was invalid, and was refused. |
| 1 | Two disks of three were from before a sole survivor, and the site stayed without a leader. |

**All 29 probes passed. The tests that the promises name** passed where a row gives this commit. Their first run was stopped when the disk filled, with 33 errors and one failure in `interop/test_routes.py`, `interop/test_seeing.py` and
`interop/test_sessions.py`; those files then passed in full. The longest files, and the tests that need the machine alone, were not run.

### At 2af5b6a

[The promises](../tests/audit/promises.md#the-latest-check) that give this commit rest on these. They ran on six cores of a shared machine, beside other tests, and with the lab's load unless the row says otherwise.
Hosts and I/O nodes were given real-time priority, in place of cores of their own, except in `heavy` and the last two rows.

| run | faults | time in which a loss was excused | violations |
| --- | --- | --- | --- |
| `--tour brief --seed 47109` | 40 | 5% | none |
| `--tour twice --seed 47102` | 20 | 19% | `second_fault`: C1 |
| `--tour store --seed 47103` | 11 | 17% | none, but see below |
| `--tour lasting --seed 47104` | 12 | 25% | `ownerless`: Q2. `substance`: `refill_a_cut_off_host` struck nobody. |
| `--tour around --seed 47106` | 10 | under 1% | none |
| `--minutes 5 --seed 47105` | 31 | 23% | `rebuilding`, for 1.4 and 2.4 s: T14 and T16; and see below |
| `--tour heavy --seed 47108` | 2 | 66% | `loss`: two light customers, for up to 1.5 s of a flood, as in B21 |
| `--tour refill_a_cut_off_host drain_beside_a_dead_gate --seed 47110` | 2 | 11% | none |
| `--tour routers_never_return kill_forwarders kill_all_hosts --no-lab --seed 47107` | 3 | 67% | `withdrawal`, by the audit's mistake; the oldest dead route 65 s |
| `--tour kill_all_hosts --no-lab --seed 47111` | 1 | 92% | the same; the oldest dead route 110 s |
| `--tour brief --seed 47101` | 41 | 38% | `substance`: nodes waited for a core in a third of the time |
| `--tour twice --seed 47102`, a first try | | | stopped after two minutes, unjudged, as two audits at once starved each other |

The rest of `long`, and with it five controllers, was not played.

**The audit's mistake.** With every host dead, no capture shows a session's end. So `withdrawal` convicted the peers' timers for removing the routes,
which they must. [That is mended](bugs/audit-convicts-the-peers-timers.md), and both records have been judged again.

**What the excuses hid.** A second checker, with no excuses, read the judged records through the same parser. It found no stale read, no packet that came twice or strayed, and no route
that came back after its withdrawal. Of the losses that the audit had excused, these were bugs:

| seed | loss | bug |
| --- | --- | --- |
| 47105 | Both hosts were killed while the gate reached no other I/O node. The customer waited for a fence until they were restarted, 6.6 s later. | a new form of P12 |
| 47103 | For 28 s a partition parted gate and shadow from owner and standby, while the controllers' disks were empty or being restored. Neither side served. | C1 |
| 47104 | Both hosts were killed, and three customers lost packets for 1.5 to 4 s. | T14 and T16 |

**The tests that the promises name** were run too, but for `scenarios/test_steps.py` and `daemon/test_large_state.py`. Five failed.
`interop/test_traffic.py` lost a hop of a traceroute, as in Z31. One each in `cli/test_fleet.py`, `cli/test_quarantine.py`, `web/test_page.py` and `daemon/test_operator_token.py` found a site degraded or without a leader, or got a 503,
on cores that were overloaded. The first three of those passed on a later try; no row counts any of the five files as passed.

### While the fixes were landing

These had the lab's load, on five cores.

| commit | run | faults | violations |
| --- | --- | --- | --- |
| ab80f25, with a draft of H8's fix | `--tour brief --seed 31016` | 42 | packets lost for 1.5 s with both hosts (T14 or T16) |
| the same | `--tour store --seed 31019` | 11 | none |
| 0238ea5 | `--tour twice --seed 31018` | 20 | C1 |
| 0238ea5 | `--tour around --seed 31014` | 10 | none |
| eb4f8ed | `--tour brief --seed 31016` | 41 | T14 and T16: 3.8 s lost with both hosts |
| 125f233 | `--tour lasting --seed 31012` | 13 | Q2 |
| 063dc27 | `--tour store --seed 31019` | 11 | one 429 to the admin's token while a new era gathered, a side effect of A11's fix that c925490 mends |
| b4110eb | `--tour twice --seed 31010` | 19 | C1; J2 and B15, fixed since |
| 3d03fdb | `--tour heavy --seed 31015` | 2 | B18, fixed since; and the audit's mistake of calling a flooder down |
| 14a8e67 | `--minutes 7 --seed 31011` | 48 | B17 |
| eff0256 | `--tour store --seed 31006` | 11 | B16, fixed since |
| 063dc27 | five episodes of `lasting`, and `overload`; seed 31020 | 7 | none |
| 8eed9a0 | `overload` twice, and `sole_survivor_with_nodes_cut_off`; seed 31021 | 4 | B21; no 429 |
| e44319e | `--tour around --seed 9106` | 10 | none |
| 7e3ac03 | `--tour long --machines 17 --seed 51` | 10 | none |

The last two are older, and were judged with wider excuses. `long` came before the latest changes to the deadlines of routes.

Eight more runs had nodes that waited for a core in over a third of their time, which excuses too much for them to show that anything held: `twice` (31018 at 063dc27; 31008 at eff0256),
`store` and `around` (31013 and 31014 at 3d03fdb), and a random run, `brief`, `lasting` and `around` (31001 to 31004 at eff0256). They showed B15, C1 and the 429s.
That of `twice` at 063dc27 no longer showed J2, B15 or B16, and its record had B20, which no check convicts.

### Before the audit had learned any of the above

These were on one shared machine of 32 cores, at a load of 13 to 170. Up to seed 101 the audit had no policies, intruder or faults from outside. The lab
was there only where it is named.

| commit | seeds | minutes | outcome |
| --- | --- | --- | --- |
| 9d4cccd to 253b282 | 1 to 11, 13 to 17, 19, 20, 23 to 25 | 1 to 10 each | findings 1 to 4 |
| c6fc74a to d0c78f7 | 28 to 34, 41, 42 | 57 in all | clean |
| 3bcd11d | 101; 102 | 6 each | the shared socket; finding 5 |
| 0275ff1 | 103, with the lab | 8 | clean: 56 faults, 163 drains, 1,262 moves, 10,805 acknowledged changes |
| 2f518ac | 105, only cut links and kills; again with the capture mended | 5; 4 | the hidden retransmission; clean |
| 6d5c449; a990d8a | 106, only partitions and pauses; 107 | 5; 6 | clean |
| e003ee5; 8833b1e; 2d4615d | 111, only replays and clocks; 112, only pauses; 113, only isolation | 5 each | clean |
| 541fe19 | 114, only loss and kills | 5 | the lost goodbye; clean when judged again |
| b09b517 | 115, only dark machines; 116, only old disks and partitions | 5 each | clean |
| e68e378; 2886437 | 117; 118, only both hosts and pauses | 7; 5 | clean |
| 6d5c449 | 110, with the lab | **60** | clean: 384 faults, 1,127 drains, 8,549 moves, 81,949 acknowledged changes, 5.8 million packets, none lost without an excuse |
| e89a7ef | 119, only empty disks and kills | 5 | clean |
| f87e30e | 15453, with the lab | 15 | clean: 84 faults, 264 drains, 2,045 moves, 22,729 acknowledged changes, 1.4 million packets, none lost without an excuse; the oldest dead route 108 s |
| 0b43c3a | 120, with the lab | 2.5 | clean |
| 609d4b8 | 202, with the lab | 8 | clean; from here on with the guest and the changes on trial |
| 5370c87; 4e9ce7c; 6194d03 | with the lab: 203, only pauses and dark machines; 205, only loss and kills; 208, only pauses and cut links | 5; 6; 5 | clean |
| 2a72417; 353fc01; dd22e92 | 204; 206; 207, with the lab | 8; 8; 11 | clean |
| **a23572c** | 20581, with the lab | **60** | clean: 397 faults, 1,106 drains, 9,263 moves, 77,266 acknowledged changes, 502 changes on trial, 370 lives of the guest, 5.8 million packets, none lost without an excuse; the oldest dead route 107 s |
| **26567d6** | 14191, with the lab | **60** | clean: 395 faults, 1,107 drains, 8,934 moves, 80,509 acknowledged changes, 511 changes on trial, 334 lives of the guest, 5.8 million packets; the oldest dead route 107 s. Since then the product has changed only in the spacing of a comment. |

In the hour of seed 110 a host that lost power came back and cut the loss of all hosts short, at 76 s; hosts now sit it out. That run took 2.5 cores. After 45 minutes its
processes had 2.1 GB resident and its record was 335 MB. That was packed to 37 MB at the end, and checked in two minutes with 1.1 GB.
The record and the checker's memory grow with the length of a run. A first try at the hour (seed 104) ended after ten minutes, unjudged, on a mistake in the recorder.

### With the standby gate

These were on the same machine, at a load of 40 to 145. No node stalled for long enough to count as paused.

| commit | run | outcome | time in which a loss was excused; a reset |
| --- | --- | --- | --- |
| 1e87eea | `--tour brief` | clean: 41 faults, 196 drains, 1,677 moves. A silent gate cost at most 55 ms and a lost uplink 213 ms, with or without controllers. | 8%; 13% |
| 074a84b | `--minutes 8 --seed 2` | clean: 62 faults, 154 drains, 1,339 moves | 22%; 38% |
| 485f2a9 | `--tour long --machines 17` | clean: 10 faults, 103 drains, 869 moves; the oldest dead route 70 s | 48%; 53% |
| 485f2a9 | 8 minutes of stalls, kills and cuts at gates (seed 3), without the lab | clean: 47 faults, no reset, at most 65 ms lost | 2%; 0% |
| 485f2a9 | `--minutes 8 --seed 4 --only power_off --no-lab` | clean: 39 faults, no reset, at most 65 ms lost | 2%; 0% |
| 485f2a9 | `--tour kill_all_hosts --no-lab` | clean; the oldest dead route 110 s | 92%; 98% |

In a first trial at 1e87eea, one silent gate cost one customer 128 ms, which passed only by the 50 ms that any loss is allowed. That is the time that a gate
is given after a false alarm, though none had been logged.

### On 30 machines

These were 30 one-core VMs, on which a loss of power drops what was not synced. Clients were writing config throughout.

| commit | seed | minutes | from outside | outcome |
| --- | --- | --- | --- | --- |
| ee01e91 | 3001 | 12 | 8 losses of power, 5 of them at all controllers at once; 3 partitions | clean: 59 faults, 215 drains, 2,726 moves, 18,605 acknowledged changes |
| 609d4b8 | 3002 | 5 | 4 losses of power, 3 of them at all controllers | clean: 30 faults, 115 drains, 1,568 moves, 7,448 acknowledged changes |
| a23572c | 67630 | **30** | 22 losses of power: 9 at all controllers, one of those at all 22 nodes; 5 partitions | no violation: 141 faults, 599 drains, 7,985 moves, 28,464 acknowledged changes |
| **2f62b34**, whose product is that of 26567d6 | 44290 | **30** | the same | no violation: 143 faults, 502 drains, 6,692 moves, 26,643 acknowledged changes; the oldest dead route 108 s |

**The two long runs say little about lost packets.** The I/O nodes shared their one core with the VMs' network, and often waited for it long enough to count as paused.
So each record was also judged without that excuse:

| seed | the lab's packets/s | time in which a customer's loss was excused; without that excuse | violations without it |
| --- | --- | --- | --- |
| 67630 | 16,000 | 65%; 22% | 97 gaps, of up to 6.7 s; 2 for one failure of BFD that went unanswered during the longest |
| 44290 | 4,000 | 45%; 25% | 35 gaps, of up to 7.3 s |

Even so, neither has a wrong answer, or a reset or withdrawal that a fault does not excuse. After the first, the lab's packets were cut to a quarter, so that less would be excused. **That is lighter for Perch,** and it was not enough.
In the first, one host also stayed out of the loss of all hosts, so that no route grew old; now none can. A third of the scheduled episodes struck nobody in each.

## Changes to tests, reviewed

| change | verdict |
| --- | --- |
| The sole-survivor test makes a later write first | Sound. Promise 1 covers a minority of disks. A lone disk need not have the last write at all, and [perchd](../docs/perchd.md) says so. Every earlier write is still required. |
| The largest transaction is repeated on "unknown" | Sound. "Unknown" is a true answer, and the test still needs the commit and fails on a refusal. Of 12 runs on two overloaded cores, 4 needed a second or third try. One such try had no election, so the test cannot demand one. |
| The lab's detours | Sound. The excuse now starts a hold time before the peer notices, but only if the very sessions that bring the longer routes were lost; before, any would do. The packet still counts as lost. |
| The lab's End-of-RIB sweeps | Sound. Only routes that churn had withdrawn, and markers that a later change replaced, are left out. |
| The lab's second owners | **Weaker.** A second owner that spoke within a second of being replaced got a reset, fell silent, and was never reported. The peer now keeps quiet for that second. One that sends only full segments is still missed there, but not by this audit. |
| The noise test first takes its link past the numbers that earlier tests forged | Sound. The gate was right to refuse those numbers a second time. One lost ping still fails it. |
| The bad link turns off GRO | Sound. Linux had merged segments; with it off, no frame of Perch's is over 1,514 bytes. |
| tshark takes traceroute's probes for data | Weaker at first, as a tunnel's source port could fall among them. Those ports now lie elsewhere, and a tunnel that is not decoded is a fault. |
| Security: more ways to leak a password, more paths for admins only, backups in the log, renewal (60fcd66, 1b5d853, c001161) | Stricter; nothing was taken out. Forged bundles are now numbered later, or come from a fresh sender, and the reason for each drop is still required. |
| Web: requests are repeated on 503; 30 customers a site for 60; search by address moves to a test of its own (6e830d5) | Sound. 503 is a true answer, and all else still fails. Sixty in the fleet still fill two pages. The search must now find exactly the right names. |
| Web: undrain is seen in the list of drains; a blocked drain; a dead controller; more of OpenAPI (5e71a62, 940ed72, 66602cb) | Stricter. |
| Seeing: a move's pause is required; one prefix is renumbered (c5ffb70, 1b6901f) | Stricter; the same. |
| Releases: a node of another format gets no seat (04f427e) | Sound. The same refusal, with its new words. The tests of releases were only added. |
| The lab's ledger weighs every covering route (fea2cd8, c2885d0) | Sound. Each way still needs its own sessions to have been lost, and the packet still counts as lost. A guard against an empty list went, but the list is now never empty. A change of attributes no longer leaves doubt, which is stricter. |
| The ledger lets a change overtake a packet until it arrives, not for 250 ms (b12c486) | Sound. Stricter for a packet that is on time, and looser only for one that really was under way, for 2 s at most. As before, an overtaken packet may leave by any exit of its own customer. |
| The ledger shows a gap in each step that it lasts into, and closes packets in slices (d7c6e55, 5b21c10) | Stricter; the same. |
| The lab checks the load of each site (ca5c41b) | Stricter. The mean must still reach 98%, and now no site may fall short by both 2% and five standard deviations. |
| An owner leaves only with the next term: the gate is first set down (44f2906) | Sound. Otherwise the new refusal would have passed the first half for the wrong reason. A new test covers that refusal. |
| The lab across machines gets one more, for its operator (f6c57a6) | The same. |
| The lab takes a refused call as proof that the sandbox lacked that peer's routes (eb685cf) | Sound. It covers that peer only, for the hold time before. The packet is no longer misdelivered but still lost, and the loss needs a fault. A new customer's load now stays in its site, which changes no verdict. |
| The simulator traces a parked frame by its headers; format numbers rise (9811757) | Sound. Sender and epoch are still found for every frame, and the lab's peers check the payload. |
| The replay test gives its packet IP options, so that it travels whole (9811757) | As strict, but **it no longer takes the usual path**. The audit replays whatever bundles it sees. No test forged an answer about a parked frame; one was added (fa21fc5). |
| The lab's BFD gets a schedule of its own (4386292) | Sound. The lab's own packets had been late. Its timers and its detection of Perch's silence are unchanged. |
| A fault at one member of a VPN no longer excuses the others (6546643) | Stricter. |
| The audit's edge captures in front of a cut (7ef7feb) | Sound. A cut lasts as long as before, and a second owner that speaks into one is now seen. |
| The audit lets a lost goodbye pass (fc50308) | **Weaker at first.** A second owner's last words passed during any loss, while the API was silent, if it had never stopped speaking, or behind its successor's FIN. Four doctored records showed it; they now fail, and seed 114 is still clean. One is still missed if it goes unnoticed for 10 s and only its goodbye comes late. |
| The audit is played by each machine; its test runs 36 s, not 60 (cb7ab0c, a4f4873) | Every doctored record is kept, and the limits on loss, resets and recovery are the same. A flood now excuses its own customer's loss. **The test's run is lighter,** to save time; the long runs are not. |
| Scripted controllers hand out tickets; a leader that is cut off judges no token (42c4026, f0ad752) | Stricter. The scripts give the same answers in the same order. |
| A switch that always floods is no longer expected to fail (741e862) | Stricter. |
| Packed config, feeds and shortcuts in the tests of BGP, routing and forwarding; a shared fixture for small sites | The same assertions, seeds and load. Each frame is now also held against its shortcut. The fuzzer of frames takes the shortcut where a host would. |
| With over six shards, each is one switch (1521490) | **Lighter for Perch,** as bundles are fuller; figures from before are not comparable. No check changed, and it is off with partitions or loss. |
| The lab's `ramp_s` and `lab:` | Only new scenarios use them. All packets of a ramp are checked, and the load must still reach 98%. `probe_ms: 20` times gaps more coarsely. |
| Abridged records (6546643) | No count changes, and joined losses can only look worse. A reset is missed if it falls between two excuses, with excused resets less than `abridged_to_ms` apart on either side. |
| `traceroute -I` is run once for each hop (a18d24c) | Sound. The same hops, waits and count of expiries, and no retry. A mark such as `!H` now fails too. |
| `mostly-ipv6` drops BFD, and allows resets when a gate and an owner die together | Sound. It had asked for two things that [are not promised](../docs/guarantees.md#4-crashes). `short-fuse` has BFD. |
| `nearly-full` has tables of one size (3e6287c) | **Lighter, and changed after it had failed.** Even tables are easier to fit. That seeds 3 and 4 had no room in any arrangement was not shown. The change was taken back. |
| `fleet-on-one-machine` has half the load and a hold time of 90 s, not 30 (e25426a); the small machines' sites have 27 I/O nodes, not 24 (6d5c449) | **Lighter.** They are sized to their machines, and a pass shows nothing of the earlier sizes. |
| The lost goodbye, read again by someone else | One gap: a goodbye could come any time later, though one owner gives up after 10 s. That now fails. A stale owner whose only late word is a NOTIFICATION is still not seen. |
| The weakening of rule 5 follows the outbox's code (0b43c3a) | Sound. It still lets every segment out at once. With it 7 of 400 seeds fail, and without it none. |
| A one-way cut need no longer lose a packet (1955e87) | Sound. That bound only showed that the cut had an effect. A stall and new shadows now show it, and no upper limit changed. |
| The simulator cuts a parked frame where its splice says (dd22e92) | Sound. It now rebuilds what the gate sends, and a frame that no host asked for still fails. |
| The replay test repeats an echo reply (a23572c) | Sound. A packet with IP options no longer comes back whole. The reply does, its receiver is tapped, and the drop must still be counted as a replay. |
| The audit excuses a partial blackout and a drain after a loss, and reads a reused port (C8 to C10) | Sound. The captures and logs show correct behaviour in each case. Each excuse has cases beside it that must still be convicted, every doctored record still fails, and the hour keeps its one true violation. |
