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
| verdict | | [failed](bug-full-site-fails-a-drain.md): 0.7% of packets lost, and a route took 1.04 s |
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
