# A host's packets go in groups, by a shortcut

Topic: packets. Packets are looked up 32 at a time, and ordinary ones take a fast way through the forwarder, which is tested against the full one.

This was [removed later](hosts-take-whole-frames.md).

**Problem.** A host held 1.0 million packets/s against a goal of 2, which is 500 ns a packet. In its profile our own
code took 68%, the kernel 22% and seals 5%. Prefetch instructions alone were 16%, and the rest was flat.

Figures here are single runs of the `host` scenario of `scripts/bench` on a Xeon that other work kept busy, and the same
program's rate moved by a tenth and more from one run to the next. They guided the work;
[docs/performance.md](performance-runs.md#packets) has the comparison that counts. Authenticating a packet (its seal)
costs the same in every row. So the last column gives our own code's share of the profile as a multiple of the seal's,
which is steadier than the rate.

| | offered | outcome | our code, in seals |
| --- | --- | --- | --- |
| routes fetched two and four packets ahead | 1,100,000 | held, at 94% of a core | 13.8 |
| all lookups of a group a level at a time, then each packet's `Passage` (`experiments/lookahead`) | 1,700,000 | 1,414,000 delivered | 11.0 |
| **the same, and a short way for ordinary packets** (forwarding/express.h (of 0.2.1)) | 2,000,000 | 1,974,000 delivered | 8.5 |
| searches in loops of their own, records read in place, no string instructions | 2,000,000 | held, barely | 8.5 |
| the same with the heap in huge pages | 2,000,000 | 1,779,000 delivered | 7.6 |

[Parking](parking.md) then took the kernel from 27% to 12% of the profile, and 2,500,000 held.

**Why groups.** A packet reads eight things, each named by the one before, and with 75 customers few are in the cache. A
lone chain of misses costs 41 ns a step in 8 MB and 178 in 64 MB; the same addresses asked for in a tight loop cost 3
and 15. So every step is taken for 32 packets before the next, not only those in the table: circuits, meters, next hops
and neighbours too.

**Why a second way.** With the waits overlapped, `Passage`, the full way through the forwarder, was still a fifth of the
profile, spread over fifteen functions. It has to be ready to drop, answer, trace or keep anything. The shortcut does
only one thing, and gives up, with nothing changed, at anything else.

The price is two ways that must agree. They share the parsers, the filters, the choice of exit and the writing of
headers. Every frame of every forwarding test is sent both ways, with 40,000 damaged ones, and the bytes and meters are
compared.

A cache of resolved next hops, which [packet-rates.md](packet-rates.md) proposed, was argued and not built. Emptied at
each input it would hardly hit, as a customer can have hundreds of inputs a second; anything finer needs invalidation
that a bug would turn into wrong forwarding. A shortcut lasts for one group, and any input closes it.

**The gate** got the same treatment, groups and all: with parking on, 1.62 million packets in a CPU second before and
2.20 after. A twentieth of the former was the search for [flooded duplicates](flooded-unicast.md), which a customer's
first gate has no need of, and now leaves out.

## Smaller things

The first two are part of the fourth row, which shows no gain as a whole: their instructions left the profile, and the
lookup's share rose as much.

- g++ 12 clears an `optional<IpPacket>` with `rep stos`, which is slow to start. The libraries that parse packets are
  built without.
- Returning a record in an `optional` copied fields that had just been written: 4% of a host and of a gate. This is the
  [second time](packet-rates.md#one-sandbox-without-sockets).
- **A flood for an unresolved neighbour** counted the 128 waiting packets for each new one: 595, 577 and 649 ns a
  packet. Now the last count is remembered: 238, 337 and 331 (`sandbox_bench unresolved`, in turn).
- **The lab** used 0.41 of a core for 300,000 packets/s of 128 bytes with 9,000 sessions, and now 0.31, one run each. It
  no longer looks at a peer to learn or find its gate while all of a customer's agree. It draws the same packets from a
  seed and checks the same.

## Wrong guesses

- **That a tight loop of prefetches had lost for good.** It lost [before](packet-rates.md#a-lookup-waits-for-memory)
  when it was the only change, and walked from the root for each packet. The first prefetch of a node is still the
  dearest instruction in a host, at 9%. We take that for the page walk, but this machine has no counters to say.
- **That huge pages would then matter.** The lookup's share fell from 23% to 19%, and the run was worse. Still left out.
- **That overlapping the waits would do.** It took a fifth off our own code. The rest was the number of instructions.

Link-time optimisation was not measured. The hot functions are flattened by hand, and the calls that remain between
libraries are under 1% of the profile.
