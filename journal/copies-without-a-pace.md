# Copies without a pace

Topic: routes. A copy has turns of its own at both hosts, and copies share a window of what they moved in the last 7 ms, with no fixed pace.

## The problem

A drain of `full-site` took 18 s, and 16 of them were only a border's two copies of 445 MB: 9 to 10 s to copy, and 8 to catch up with what happened meanwhile.
AES-GCM allows 0.2 s and fresh pages 0.45 s. A source that had any replay to do sent one chunk for 64 batches, and beside four other copies each was held to a part of 40 MB/s.

## The window

| option | |
| --- | --- |
| No bound | A one-core machine's probes then stall for 45 to 63 ms. |
| [512 kB, and 40 MB/s beyond that](a-faster-drain.md) | It counted each chunk as 16 kB, though a border's are 128, and 512 kB is under a millisecond of a fast link. |
| Bound the socket's buffer, so that the kernel counts only what is in the network | The most exact, but each stream would need its part of the host's window, in the runtime and in the simulator. Argued. |
| **What has moved in the last 7 ms, and 512 kB at least** | Chosen. By Little's law it grows until a chunk is answered after 7 ms, so it needs no base delay and no gain. |

The receiver names its part of its own window in each `Fetch`, and the source keeps to the lesser. A receiver of 0.2.1 names none, and gets eight chunks as before.
Where the round trip is over 7 ms, as with `linger_us: 8000`, copies move 512 kB in each. That is 32 MB/s at 16 ms, where they had 40.
`tests/host/pacer_test.cc` shows a full link and a queue under 10 ms from 0.6 to 10 Gbit/s, in a model. It was not measured on one-core machines.

## What each change gained

| change | |
| --- | --- |
| Its own turns, the window, and one copy from each of a border's hosts | Nothing, by themselves: `full-site` with seed 83001 still copied for 9.4 s. The hosts waited for a core 34 to 46% of the time, and the border's own work took the rest. |
| Fetch a border's pages ahead, as they are a kilobyte each and lie all over the heap | `border_bench`, 359 MB: the source took 0.68 s, and then 0.55. The target takes 0.29, half of it for fresh pages. One run each. |
| All of these, with [ticks](hosts-run-by-ticks.md), a cheaper border and [its own hosts](room-for-a-border.md) | See below. They were not told apart. |
| A host that is about to be released begins no copy | Each handover had the former owner start one, as the new owner's journal did not reach back to it. Not measured. |

One run each on 32 cores, of which the lab took 6.5 and the gates 4.5. The goal is 5 s with a border and 150 customers, and is missed.

| `full-site` | before, seed 82001 | seed 83002 | with two more hosts drained, seed 83005 |
| --- | --- | --- | --- |
| seats moved | 296 | 2, as its customers had left the border's hosts | 337 |
| the drain, s | 18.2 | 5.2 | 7.0 |
| of which the copy; catching up and handovers, s | 10; 8 | 3.9; 1.2 | 5.4; 1.4 |
| the worst route delay from the drain on, ms | | 214 | 480 |
| packets lost, at a gate that was full | 651,900 | 1,251,573, before the drain | 46,975, 7 s after it |

## What is left

The target is now the slower end. It spent 39% of its time in the kernel's clearing of fresh pages, 11 µs for each, as a virtual machine touched that memory for the first time.
A second thread could fault them in ahead, but it would have to know where the allocator goes next. Not tried.

A chunk stays in the window until the target has added it, so each end can run dry while the other serves a tick. `experiments/answer_ahead` answers chunks as they arrive, while the target is under 20 ms behind.
On four crowded cores, copies of 60 MB took 3.0, 5.3, 6.6, 1.8, 2.3 and 2.6 s without it, and 3.0, 3.6, 3.8, 1.6, 2.3 and 2.7 with it, in alternate runs. That shows no gain, and it was not played at full size.
