# Packet rates of whole nodes

Topic: packets. Nodes let datagrams gather, hand them to the kernel in runs, and prefetch routes. That got a host to half its goal.

**Problem.** On an idle 32-core machine a host delivered 1.06 million packets/s against a goal of 2, an I/O node reached
about half of a bare relay, and `full-site.yaml` failed. This is the first round of work on them;
[shortcuts](shortcuts.md) and [parking](parking.md) came later. [docs/performance.md](performance-runs.md) has the
results.

Rates here are from that machine (AMD EPYC), one run each. Profiles are from a busy Intel one, so they guide but do not
prove.

## One sandbox, without sockets

These figures came before the rest, and are from `build/bin/sandbox_bench forwarding`: one sandbox, 200,000 routes, IMIX
to random destinations, half to the backbone and half from it, no sockets. The machine was shared and overloaded, and
runs of one program differed by up to 60%.

- **The first figure, 437 ns, was partly the benchmark's.** It read frames that were cold in memory, where a host reads
  what the kernel has just copied. With each batch copied first: 349 ns.
- **Small structs were slow.** The profile put most of our own time on wide reads just after narrow writes: an
  `IpAddress` or a MAC built in a temporary and then copied, which stalls the processor. Filling them in place, and
  comparing them without a call to `memcmp`, took the median from 321 to 279 ns in runs side by side. Later runs gave
  242 to 268.
- **About half of what is left is the lookup.**
- **Prefetching the routes of 25 packets ahead did not help here:** 266, 419 and 419 ns, against 242, 395 and 242
  without. It was left out. This table is small; the routing table's own benchmark shows a gain over ten full tables, so
  try it again with that load.

## A datagram costs the same, whatever is in it

The bare relay took 4.8 µs for a small datagram and 5.8 for one of 8,900 bytes. In `drain-150.yaml` each I/O node used
86% of its core for 120,000 packets/s, and a third of its profile was waking and being woken. Three changes went in
together, so their shares are not known.

- **Linger.** While datagrams come thick and fast, a node waits before the next round of its event loop, for five times
  as long as the last round took and 300 µs at most. A fixed 150 µs, tried first, did nothing for a saturated node
  (823,000 against 785,000 packets/s), as that never sleeps.
- **Longer rounds when behind.** A port is read for 400 µs and not for one batch, so the further behind a node is, the
  fuller its bundles.
- **Runs.** The kernel takes equal datagrams for one peer as one (GSO, GRO). So a batch is sorted by peer, and a bundle
  that is three quarters full and has another behind it is padded with zeros. Larger bundles would do the same only
  where the MTU allows them.

| | before | after |
| --- | --- | --- |
| an I/O node, plain | 114,000 | all of 250,000 |
| an I/O node, bundles | 823,000 | 1,277,000 |
| CPU of an I/O node in `drain-150.yaml` | 86% | 58% |
| median delay there | 0.38 ms | 1.15 ms |

The price is that delay, the padding, and that the kernel counts a dropped run as one drop.

## A lookup waits for memory

| with five full tables | share of a host's profile in prefetch and lookup |
| --- | --- |
| no prefetch | 35 to 36% |
| each route of a bundle first, between reading its records | 20 to 24% |
| all in one tight loop (`experiments/prefetch`), with the kernel's share by then smaller | 34% |
| **a level at a time, two and four packets ahead** | 23% |

The tight loop looked right, as it more than halves a lookup in the table's own benchmark. In a host it spent half its
time on the prefetch instructions themselves, with nothing else to do meanwhile. With the last row and searches that do
not branch, an overloaded host delivered 1.28 million and not 1.06, though its bundles had come to be authenticated.
That counts packets that were still queued; 1.0 million is what holds.

Huge pages (`experiments/huge_pages`) gave 1.06 million against 1.02 on the busy machine, the same profile, and 22% more
memory. Left out.

What remains is flat: a packet touches its circuit, meter, next hop and neighbour, each a cache line of its own.
Doubling the rate would need next hops resolved ahead of time, into one line with the header ready to copy. That was not
tried, and [another way](shortcuts.md) did it.

## The stall that was the lab's

Drains showed stalls of 17 to 19 ms, some after they were over. A timer that printed the stack of any long round found
two causes.

- A copy's sender cleared its table of names at once, in up to 6 ms. It now does that in slices.
- The lab read the clock, closed a long backlog of its packets for 12 ms, and then sent packets stamped with the old
  time. It now closes them in slices.

With the first mended the stall was still 19 ms. With both it is 6 to 8.

## Wrong guesses

- **That the idle machine would be faster.** Its datagrams cost twice what the design assumed.
- **That the site failed for its I/O nodes.** It did at first. With them relieved, the hosts' 75,000 sessions and their
  shadows still fill the machine.
- **That a gate should drop what has waited 200 ms for a host.** It was put in to agree with the lab's checker, and
  taken out: the checker was wrong, and a late packet is better than a lost one.
