# Simulating CPU time

Topic: testing. The simulator charges CPU time, so that overload is judged from a seed, by twins of the timed tests.

**Problem.** Overload was judged by the wall clock: a test stopped processes for 96% of the time, or put 37 on one core, and its verdict
depended on the machine. CI failed twice for that, and no failure could be replayed. The simulator's nodes took no time, so it never met overload.

| option | verdict |
| --- | --- |
| Charge the CPU time that a node really uses, or its instructions | Rejected on paper. A seed would not replay, or only with one compiler. |
| An earlier model (in the unfinished patches that c0158eb still has): a round runs at one instant, and its costs delay the next | Its charges were kept. But what a round sent left at its start, and nothing arrived during it. Nodes could not share a core. And it had queues of its own in place of `runtime::Intake`, so undoing L1's fix would have changed nothing. |
| New, smaller cases in C++ | Rejected on paper. Each limit and excuse of the lab's judge would be written twice, and "as strict" would be an opinion. |
| **Each node a fiber on a simulated core; the original file, conducted and judged by the lab's own code** | Chosen. |

A thread is charged as it works, and gives up its core when it owes 50 µs. So it can be stopped or preempted in the middle of a round. Cores are shared by weight, in turns of 300 µs.
`Intake`, the BPF sorter, the deputy's rules, lingering and catching up are the product's own code, which is now handed its clock and sockets. The lab's operator is likewise handed its threads and its way to the API.

## Calibration

| cost | from |
| --- | --- |
| a datagram, each way: 2.2 µs and 0.135 ns a byte | the bare relay in `docs/performance.md` at a1e777d: 222,000 datagrams, or 1.3 GB of bundles, in a CPU second |
| a kB of the fabric: 2.5 µs at a host, 1.5 at a gate | the same page: 2.1 and 2.0 million packets/s, at 146 bytes of records each |
| a handshake: 1.2 ms | [Z1](bugs/starved-gate-meets-its-hosts.md): 34 certificates in 40 ms |
| routing | the nominal cost that each sandbox counts already (`base/cost.h`), as it is |
| a leader's 0.3 µs for each reading of the clock, and 20 ns a byte | fitted to [L2](bugs/slow-leader-falls-behind.md)'s drain |
| waking (20 µs), a round (4 µs), messages | fitted roughly to the runs below |

The real runs were of 8 s each at a1e777d, once, on four cores that other work shared.

| CPU seconds, real and simulated | hosts | I/O nodes |
| --- | --- | --- |
| 13 customers, 1,200 packets/s | 1.5, 0.6 | 1.5, 1.2 |
| 120,000 plain packets/s of one size | 2.9, 3.5 | 3.5, 3.7 |
| 40 customers, 20,000 route changes/s | 6.6, 9.6 | 1.7, 3.7 |
| one table of 100,000 routes, 10,000 changes/s | 5.8, 3.7 | 1.5, 2.0 |

A simulated gate carries 255,000 plain packets of mixed sizes in a CPU second, against 254,000 to 296,000. So the model is right within a factor of about two, as machines are. Two results were not fitted:
in `slow-hosts.yaml` routes are up to 25 s late, against 27; and without L2's fix the slow leader's drain takes 38 s, against 39.

**Wrong guesses.**

- That the journal's bytes could stand for routing, at 60 ns each. A segment is journalled when it arrives, not when it is read, so a slow host could not put the work off and close its windows. Hold timers expired, which they do not in the lab. Hence `Network::note_work`.
- That a controller's whole CPU time is its main thread's. With that fit, five times today's, the slow leader answered nothing. The drain was "refused", and the file passed: a drain that never began takes 0 s. The original has that hole still.
- That paused processes wake together. `stalls.yaml` then passed without its fix, and with 1 ms between them too. They wake 5 ms apart.

## The twins

Each is in `tests/twins/twins_test.cc`, and plays its original's file with the file's seed. Both must break no promise of the lab's judge, and meet every limit in the file.
Where the fault did not bite at the model's speed, the twin has slower cores.

| original, in `tests/scenarios` | the limits of both | twin | cores | the twin also asserts |
| --- | --- | --- | --- | --- |
| `test_overload.py`: `overload-is-not-healthy` | `false_health_s` 3 | `AnOverloadedSiteIsNotCalledHealthy` | 2 times slower | never healthy from 4 to 35 s; over 5% lost in the first step |
| `flood-at-slow-gates` | light customers: no reset, 0.1% lost | `AFloodAtSlowGatesHarmsNobodyElse` | 2 | 12 million were sent; a gate was overloaded |
| `test_a_site_that_is_only_short_of_cpu_fails_nothing_over` | in 40 s: a placement, no repair, no failover (the original excuses L14's) | `ASiteThatIsShortOfCpuSettlesAndFailsNothingOver`, and `ASiteThatIsVeryShortOfCpuFailsNothingOver` | one; 1.5 and 3 | no failover is excused |
| `test_known_bugs.py`: `test_a_site_that_is_short_of_cpu_settles` (L8) | no reset, failover or repair; 90 s | the same two. The first passes; the second is marked L8, "time 0 was never reached", and so ends at 33 s | | |
| `slow-hosts` (I2) | no reset; 40 repairs | `ACrashAmongSlowHostsResetsNoSession`, marked I2, "session_resets is N" | 1 | the symptom must show |
| `test_steps.py`: `slow-hosts-graceful` | 20,000 withdrawals; 40 repairs | `ACrashAmongSlowHostsRestartsOnlyUnprotectedCustomers` | 1 | under 10,000 withdrawals; routes were over 2 s late |
| `slow-shadow` | routes 4 s late | `ASlowShadowHoldsUpRoutingForTwoSecondsAtMost` | 3 | they were over 0.25 s late |
| `slow-controllers` | no reset or repair; drain 30 s; config 20 s | `ADrainAndConfigGoOnUnderASlowLeader` | 1 | the drain was done, not refused |
| `slow-and-rejected` | no reset, repair, failover or false health; four steps done; p99 over 3 ms | `SlowNodesAndAFirewallThatRejects` | 1 | |
| `stalls` | no reset or backbone update; routes 1 s late; nothing copied after step 0; promotions only for step 0 | `HostsThatStallTogetherSetOffNoFailovers` | 1 | |
| `hosts-stall-together` | no reset or backbone update | `HostsThatStallTogetherForSecondsResetNoSession` | 1 | |

`floods.yaml` is played too, as it is quick, and `crash-after-failover.yaml` twice, to show that a seed replays. Neither stands for its original.

### Do they notice?

`experiments/undone_fixes` has each of these under its name. One run each, with the file's seed.

| undone | twin of | what failed |
| --- | --- | --- |
| `HEALTH`: nodes do not report overload | `overload-is-not-healthy` | healthy while overloaded. The file's own limit **held** (0.8 s). |
| `L1`: no queue ever stands | the same | losses and resets |
| `SORT`: the kernel sorts nothing (L1) | `flood-at-slow-gates` | 16 violations |
| `STALE` ([Z22](bugs/flood-begins-at-slow-gate.md)) | the same | 0.35% lost. At full speed it passed. |
| `BUSY`: busy notices are ignored (L8) | `slow-site`, 3 times slower | 5 failovers. At 1.5 it passed. |
| `UNMET`: Z1's second and third causes | the same | **nothing,** in seven seeds. With gates that also lack their larger share of the core, and 4 times slower: 26 repairs against 3. |
| `BRAKE` ([O13](bugs/slow-shadow-holds-routing.md)) | `slow-shadow` | routes 7.7 s late |
| `PACE` and `SLICE` (L2) | `slow-controllers` | a drain of 38 s. `PACE` alone passed. And `slow-site` at 1.5 took 107 s. |
| `GR`: restarts do not keep forwarding state | `slow-hosts-graceful` | 20,262 withdrawals |
| `MOVE`: a move restarts sessions; this file guards no one fix | `slow-and-rejected` | resets |
| `GRACE`: [no allowance for a common silence](overload.md) | `stalls` | tables were copied |
| `STALL`: [no wait for stalled hosts](bugs/two-hosts-stall.md) | `hosts-stall-together` | 560 resets |

### Other seeds

In 24 runs of the files with seeds 2 to 4, on the twins' cores, one gave another verdict. **`flood-at-slow-gates.yaml` at half speed lost 0.28% of the light customers' packets with seed 3,** where 0.1% is allowed,
and 0.08% with seed 2. That was not traced; it may be a remainder of Z22. To replay it: `perch-sim 3 --scenario scenarios/flood-at-slow-gates.yaml --slowdown 2`.

## What the twins cannot show

- Memory, so the judge's limit on it is idle; a process that crashes by itself takes the test with it.
- etcd, TLS, HTTP's threads and TCP's buffers. A throttled controller's etcd is only given more latency.
- The order of `EventLoop::run`, the deputy's thread, and the settings in `daemon/roles.cc`, which `timed_loop.cc` and `costs.h` repeat.
- [L14](bugs/faltering-switch-moves-busy-gates.md), which no simulated run showed. The simulated scheduler is probably fairer than Linux's, and the lab's routers pay only for their sockets.

So the originals are still played.

**Cost.** A twin does all the work of its site on one thread: from 0.3 s to about 45 s for the slow leader, and three minutes of CPU in all, on a busy machine. The profile is flat. Fibers take 3% of it.
The product has one more virtual call for each slice of routing, and an indirect one for each batch of datagrams; neither was measured.
