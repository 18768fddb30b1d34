# What a route and a change cost a border

Topic: routes. A border follows each pointer for many prefixes at once, which takes two fifths off a route and half off a change. Its pages keep their format, and replay is only a little cheaper than the owner's work.

## The problem

All of a site's 26 million routes pass through one thread. `full-site` converged in 106 to 131 s, where direct peering takes 24. A route cost 3.4 µs there and a change 50, but 1.4 in the benchmark of the time, which has two peers.

`bench/border_bench.cc` has 2,500 clients with MD5, 25 million routes at six to an UPDATE, and then 10,000 changes a second with the core's caches emptied every millisecond.
It counts the sandbox alone. In a site, its host's sockets and other customers added two thirds to that.

The question for a whole machine was how a border's host divides its time. In the start, after the first two steps below: the index 33%, the rest of the border 27%, MD5 6%, and sockets, journal and customers the rest.

## The roofline

By arithmetic, from MD5 at 435 MB/s, 10 GB/s of memory for one core, and 150 to 200 ns for a load that misses.

| | a route, µs | a change, µs |
| --- | --- | --- |
| MD5: 42 bytes; three small segments | 0.10 | 1 |
| memory, if no load waits for another: a page of 750 bytes; about 150 lines | 0.08 | 1 |
| the same if each waits, as about 6 and 150 did | 1 | 25 |
| instructions: about 2,800 a route beside MD5 by callgrind, at two a cycle | 0.45 | not counted |

So what is left is mostly instructions, a third of them in the index, and it is spread thin.

## What each step gains

Each row adds to those above it. The four builds ran side by side, three times on changing cores, on a machine that was busy compiling.

| | a route, µs | its replay | a change, µs | its replay |
| --- | --- | --- | --- | --- |
| before | 2.14, 2.17, 2.31 | 2.09 to 2.27 | 24.8, 27.3, 29.2 | 22.1 to 26.2 |
| small sets lie in their owners, large maps have shortcuts, an ACK moves no timer, a change does not wake its sender, and one UPDATE's pages, of 1 kB, are fetched together | 1.35, 1.45, 1.51 | 1.31 to 1.46 | 15.5, 17.1, 21.3 | 14.0 to 19.2 |
| the index is searched and edited in place, and paths are encoded in one pass | 1.17, 1.28, 1.43 | 1.13 to 1.38 | 15.6, 18.6, 20.8 | 14.0 to 18.7 |
| a glance at the next UPDATEs of all readers; a follower neither makes nor checks MD5 | 1.12, 1.32, 1.32 | 1.02 to 1.21 | 13.0, 14.0, 16.2 | 10.6 to 13.4 |

The goals were 1.2 and 15. The glance gains a route nothing that this noise shows. A route takes 17.0 bytes, against 16.7.

`full-site` converged in 131 s before (seed 82001), in 85 s after the first two steps (82101), and in 63 s after all, with ticks and with placement by CPU (83002). Each is one run, on a different machine.
The goal of twice direct peering's time is not met with one pair.

## Replay

A follower digests a segment before it would be sealed, and so seals none. A batch says whether the owner found any bad checksum or signature in it, and if not the follower checks none.
That took replay from 98% of the owner's time to 91% for a route, and from 90% to 82% for a change. It serves customers' shadows too.

It cannot be several times cheaper this way: nearly all the rest builds the state that the follower exists to have. Sending changed pages in place of inputs would move that cost to the owner.
What shortens a catch-up is that both are cheaper, so the follower has more time to spare.

## What failed, or was not built

| | |
| --- | --- |
| fetching the whole pages of a turn's 128 prefixes ahead | They pushed each other out of the first cache, and the index rose from about half of the time to 58%. Now only the way to each page is fetched early, and the page four keys ahead: 47%. |
| pages of 640 bytes | No gain, and 0.8 bytes a route more. |
| huge pages (`MALLOC_CONF=thp:always`) | 10% off a route and 13% off a change, in one run. Not taken: it is the whole process's setting, and its cost in memory was not measured. |
| a hash table for the index | Not built. It might take a third off a route, for 5 bytes more. But checkpoints to and from 0.2.1 share the index's pages, so both indexes would have to be kept during an upgrade, and listings need the order. |
| splitting the log's last page at its end | The first version found no place to split after a short run and a long one. The page grew until it stalled its host. `NoPageGrowsLongWhenKeysComeInOrder` now has that. |
