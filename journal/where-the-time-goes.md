# Where the time of a full site goes

Topic: runs. One table for the main job at full size, beside the least time that the hardware could need. It says what to make faster next.

**The question,** which needs 32 cores that run nothing else: in `full-site`, are the machines busy, waiting, or held up by a few?

## Method

`bench/where_time_goes.py` plays the scenario, and reads each node's times from /proc ten times a second. The whole site, and the lab that plays its 75,000 peers, share one virtual machine with 32 cores of an AMD EPYC.
The 33 hosts are processes, and share the cores that the six I/O nodes and the lab leave. Each column is one run. Time in the kernel is mostly sending and receiving, and also page faults.

| limit | how it was counted |
| --- | --- |
| the start, 10 s | One pair of borders is two threads, and each takes in and sends out all 25.8 million routes. MD5 is 0.1 µs a route each way, and one wait for memory 0.2 µs. |
| the drain, 0.5 s | A border's two copies are 445 MB each and can run side by side. One core copies to fresh pages at 1.15 GB/s, which is 0.39 s. Catching up and two handovers add 0.1 s. |
| hosts' CPU, 0.5 cores | 62,000 keepalives a second at 0.5 µs, 10,000 route changes at 30 µs, and 4 ms a second for each node's heartbeats. |

## The table

| `full-site` with one pair of borders | limit | ee1b0841, seed 82001 |
| --- | --- | --- |
| verdict | | [failed](bugs/full-site-fails-a-drain.md): 0.7% of packets lost, and a route took 1.04 s |
| **the start**, s | 10 | 131 |
| half of the hosts; 90%; the last, s | | 121; 126; 127 |
| borders' hosts up to the 90%: computing; kernel; disk; waiting for a core; asleep, % | | 62; 9; 0; 14; 15 |
| other hosts, likewise | | 24; 8; 0; 22; 45 |
| I/O nodes, likewise | | 17; 31; 0; 2; 50 |
| **the drain** of two hosts, s | 0.5 | 18.2 |
| half of the 31 targets; 90%; the last, s | | 0.75; 2.0; 18.0 |
| half of the seats; 99%; the last, s | | 0.40; 2.1; 18.0 |
| borders' hosts up to the 90%, as above | | 50; 13; 0; 27; 10 |
| other hosts | | 30; 8; 0; 32; 30 |
| I/O nodes | | 36; 33; 0; 1; 30 |
| a packet's delay, typical; at 99%, ms | | 0.45; 6.9 |
| a route's delay at 99%; at worst, ms | | 213; 1,037 |
| cores at peak: hosts; I/O nodes | 0.5 | 14.0; 4.3 |

## What it says

- **The start has no tail: everybody waits for the borders.** All hosts finish within 6 s of each other, as the borders send them their tables together. The borders' hosts are busy, so a border needs less to do for each route, or fewer routes.
- **The drain is all tail, and the last ones have more work.** 294 of 296 seats have moved after 2.1 s. The other two are border A's owner and shadow: 9 and 10 s of copying, and 8 s of catching up.
- **Hosts are busy with the wrong thing.** They forward nothing, yet take 28 times the limit. So they also wait for a core for a third of the time, which the border's copy pays for.

## After ticks, a cheaper border and placement by CPU

357559a4 and 0.2.1 were run alternately with the fresh seeds 85101 to 85103, on 32 cores of which under 0.5% was stolen. Shares are from the second seed.

| `full-site` with one pair of borders | limit | 0.2.1 | 357559a4 |
| --- | --- | --- | --- |
| verdict | | failed all three | passed all three |
| **the start**, s | 10 | 112, 121, 108 | 73, 71, 68 |
| half of the hosts; 90%; the last, s | | 110; 114; 117 | 65; 68; 68 |
| borders' hosts up to the 90%: computing; kernel; disk; waiting for a core; asleep, % | | 75; 7; 0; 6; 12 | 83; 9; 0; 5; 4 |
| other hosts | | 29; 8; 0; 13; 49 | 31; 9; 0; 16; 44 |
| I/O nodes | | 19; 32; 0; 0; 49 | 28; 27; 0; 0; 45 |
| **the drain**, s | 0.5 | 48, unfinished after 61, 37 | 3.9, 3.8, 3.6 |
| seats that it moved | | 273, 298, 296 | **2, 2, 3** |
| half of the targets; 90%; the last, s | | 0.77; 0.98; never | 3.7; 3.7; 3.7 |
| borders' hosts up to the 90%, as above | | 52; 9; 0; 32; 8 | 55; 18; 0; 6; 22 |
| other hosts | | 34; 8; 0; 44; 14 | 17; 5; 0; 7; 71 |
| I/O nodes | | 47; 35; 0; 0; 18 | 43; 33; 0; 0; 24 |
| packets lost | | 0, 28,019, 0 | 0 |
| a packet's delay, typical; at 99%, ms | | 0.50 to 0.58; 1.7 to 3.1 | 0.48 to 0.51; 1.9 to 2.8 |
| the worst stall, ms | | 16, 81, 11 | 30, 16, 18 |
| a route's delay at 99%, ms | | 229, 590, 205 | 78 in each, which is one bucket of the lab's histogram |
| at worst, ms | | 2,206, 4,200, 2,673 | 138, 143, 103 |
| cores at peak: hosts | 0.5 | 14.5, 14.7, 14.8 | 9.6, 9.8, 9.0 |
| I/O nodes | | 5.0, 5.0, 4.6 | 4.8, 4.8, 4.5 |

A run lasts until its drain has ended, so 0.2.1's cores are its CPU time over 15 s and the drain.

**The two drains are not the same work.** Customers now leave a border's hosts during the start, so the scenario's two hosts hold little else. With `host-5` and `host-6` drained too, one run on another machine moved 337 seats in 7.0 s, and lost 46,975 packets at a full gate 7 s later.
A second, at daefe813 with seed 86001 and 4% of the CPU time stolen, moved 367 in 5.9 s: half after 0.5 s, and 99% after 1.8. **It failed too:** 730,397 packets were lost, some 1.2 s into the drain, and 69,868 reordered. Its logs were not kept.

| in the same runs | 0.2.1 | 357559a4 | ratio | goal |
| --- | --- | --- | --- | --- |
| direct peering: hosts' CPU, s | 576, 593, 579 | 292, 299, 280 | 0.50 | 0.25 |
| I/O nodes' CPU, s | 219, 216, 215 | 197, 193, 183 | 0.88 | 0.6 |
| converged after, s | 35, 27, 31 | 25, 25, 23 | | |
| the drain, s | 1.8, 2.0, 1.9 | 0.9, 1.0, 1.0 | | |
| a route's delay at 99%, ms | 13, 14, 12 | 78 | | 80 |
| `resting-site`: hosts' CPU, s | 215, 234, 221 | 82, 89, 85 | 0.38 | 0.2 |
| the start with borders, over 0.2.1's with direct peering | 3.2, 4.4, 3.5 | 2.1, 2.6, 2.2 | | 2 |

**What stands in the way now.**

- **The start** is still the borders' threads, which are 92% busy. A route takes them 2.5 µs in the site, and 1.2 to 1.3 [in their benchmark](what-a-border-waits-for.md).
- **The drain** is seven times its limit, and is all the border's two copies. Fresh pages take 39% of the target's time, and replay still costs 82 to 91% of the owner's work.
- **The gates have no slack.** One thread forwards in user space here, and all six are three quarters busy. On a machine of which a fifth was stolen, `full-site` lost 1.4 million packets at 2cf28521, most before the gates were balanced, and stalled a customer for 0.9 s.
  With direct peering it lost 0.65 million there, and 0.2.1 5.5 million. `full-site-plain` lost half on such a machine. So a gate needs more threads or cheaper packets next, and [a better way through an overload](bugs/drain-of-a-gate-overloads-the-others.md).

## With customers drained too, and cheaper packets

`full-site-four-hosts` is that second drain, and allows no loss. Each row is one run, on machines that differed. Packets are [cheaper](a-cheaper-gate.md) from the second row on, and from the fifth a gate that is behind catches up in order first.

| build | seed | stolen, % | verdict | packets lost; reordered | worst route, ms | the drain, s | I/O nodes' CPU, s | hosts' |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3a4c58bd, under a profiler | 87001 | 10 | failed | 4,303,042; 17,370 | 5,664 | 8.2 | 216 | 431 |
| the pipeline, likewise | 87001 | 3 | failed | 183,692; 0 | 353 | 6.0 | 196 | 420 |
| as in 92772749 | 87002 | 7 | **passed** | 0; 0 | 445 | 10.7 | 211 | 438 |
| that, lingering 1 ms | 87002 | 4 | failed | 250,823; 0 | 1,143 | 8.9 | 184 | 454 |
| 88bf8d86 | 88101 | 20 | failed, by that route alone | 0; 71 | 1,016 | 10.3 | 199 | 336 |
| 88bf8d86 | 88102 | 22 | failed | 246,272; 21,689 | 2,824 | 10.0 | 195 | 359 |
| 509772a8 | 88103 | 19 | failed | 29,728; 0 | 694 | 4.9 | 175 | 294 |
| 509772a8 | 88104 | 14, and 2 more by a thread on each core | failed | 994,470; 34 | 1,608 | 10.8 | 172 | 314 |

**On these machines it passed once.** The stolen share is of the whole run and all cores, so a gate loses much more in some seconds: with seed 88103 all six were overloaded at once, 16 s after the drain.
The 71 reordered packets were outside the drain and any overload, and were not traced.

| `full-site-four-hosts` | limit | 509772a8, seed 88103 |
| --- | --- | --- |
| **the start**, s | 10 | 68 |
| half of the hosts; 90%; the last, s | | 65; 66; 66 |
| borders' hosts up to the 90%: computing; kernel; disk; waiting for a core; asleep, % | | 62; 11; 0; 17; 10 |
| other hosts | | 27; 8; 0; 26; 39 |
| I/O nodes | | 24; 27; 0; 1; 48 |
| **the drain**, s | 0.5 | 4.9 |
| half of the 29 targets; 90%; the last, s | | 0.69; 1.35; 4.7 |
| half of the 336 seats; 99%; the last, s | | 0.60; 1.3; 4.7 |
| borders' hosts up to the 90%, as above | | 30; 15; 1; 39; 14 |
| other hosts | | 21; 8; 0; 24; 47 |
| I/O nodes | | 35; 29; 0; 1; 35 |
| a packet's delay, typical; at 99%, ms | | 0.58; 17 |
| a route's delay at 99%; at worst, ms | | 156; 694 |
| cores at peak: hosts; I/O nodes | 0.5 | 6.5; 3.9 |

What stands in the way is [what a gate loses once it is beyond its capacity](a-cheaper-gate.md#beyond-its-capacity-a-gate-loses-too-much), and then the kernel's cost for each datagram.

## On a quiet machine

1718d08b and 0.2.1 were run alternately with the fresh seeds 94101 to 94103, on 32 cores of which under 0.4% was stolen. Shares are the range of the three runs.

| | limit | 0.2.1, `full-site` | 1718d08b, `full-site` | 1718d08b, `full-site-four-hosts` |
| --- | --- | --- | --- | --- |
| verdict | | failed all three | passed all three | passed all three |
| **the start**, s | 10 | 138, 110, 109 | 61, 55, 56 | 54, 53, 56 |
| half of the hosts; 90%; the last, s | | | | 48 to 52; 51 to 54; 51 to 54 |
| borders' hosts: computing; kernel; waiting for a core; asleep, % | | | | 80 to 83; 9; 4; 4 to 6 |
| other hosts | | | | 29 to 31; 8; 11 to 13; 49 to 52 |
| I/O nodes | | | | 26 to 27; 26 to 27; 0; 45 to 47 |
| **the drain**, s | 0.5 | 32, 17, 29 | 4.1, 2.3, 2.6 | 2.6, 2.5, 2.8 |
| moves | | 199, 186, 182 | 21, 21, 22 | 191, 200, 199 |
| half of the seats; 99%; the last, s | | | | 0.3; 0.7 to 1.5; 2.4 to 2.6 |
| borders' hosts, as above | | | | 51 to 53; 13 to 15; 11 to 20; 16 to 22 |
| other hosts | | | | 20 to 27; 5 to 7; 11 to 20; 46 to 64 |
| I/O nodes | | | | 34 to 38; 30 to 37; 0; 28 to 34 |
| packets lost | | 824,596, 0, 0 | 0 | 0 |
| reordered | | 10,979, 14, 0 | 0 | 0, 0, 2 |
| a packet's delay, typical; at 99%, ms | | 0.5; 1.6 to 6.7 | 0.4; 1.5 to 1.9 | 0.4; 1.3 to 1.7 |
| the worst stall, ms | | 93, 12, 10 | 9, 31, 15 | 11, 11, 12 |
| a route's delay at 99%, ms | | 524, 164, 221 | 90 | 90 |
| at worst, ms | | 2,793, 2,763, 2,011 | 272, 656, 137 | 206, 164, 217 |
| hosts' CPU in 45 s, s | 23 | 699, 669, 653 | 260, 268, 262 | 270, 264, 265 |
| I/O nodes' | | 235, 221, 210 | 168, 179, 173 | 182, 163, 175 |

The first run of 0.2.1 waited longest for the hypervisor, so its loss is not typical. The start is still the borders' threads, and the drain's last 1.7 s are one border's two copies of 520 MB. Gates are still two thirds busy.
