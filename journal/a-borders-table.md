# A border's table is also its queue

Topic: routes. Each RD's routes are a log in which every peer has a cursor, so a border keeps no Adj-RIB-Out and no queue of announcements.

## The problem

A border holds every route of its site, has thousands of sessions, and is copied whenever its host is patched. So it must be
small, cheap for each route and for each receiver of it, and able to snapshot without building anything. The goals were
half of BIRD's CPU, 20 bytes a route, and a full table to 25 customers in five times the time for one.

## Options

| | verdict |
| --- | --- |
| Store only prefixes, and pass UPDATEs through | 2.9 bytes a route in an earlier trial. But a sandbox that restarts can then be refilled only by refreshing the whole backbone. |
| A customer's `routing::Table` | 44 bytes a route, keyed by prefix alone, and it builds a FIB that nobody reads. |
| Front-coded pages, a dictionary of paths, and a sorted set of pending prefixes for each peer | The first attempt: 13 to 17 bytes a route, 2.2 µs to take a route in and 1.3 µs to feed it, about BIRD's CPU in all. Each receiver costs two searches of a map for each route. |
| That, with encoded UPDATEs queued for the peers that are in step | Not built. Customers that take in a full table are never in step, so they would all be on the slow way. |
| **The same pages, as a log with cursors** | Chosen. A receiver costs one decoding of a path for each UPDATE. |

A changed prefix leaves its record and joins a new one at the end, so the log holds each prefix once. Only a withdrawal needs
a queue, and only at the peers whose cursor had passed the route. Each record carries the oldest record that any of its
prefixes came from, which says who may have an earlier path. That errs toward a needless withdrawal, which BGP ignores.

## What it costs

`scripts/bench --only border`: four full tables, 3.6 million routes in 600,000 UPDATEs, from one PE to another on the kernel's TCP.
The machine was heavily shared, so trust the ratios. A border's figures are those of its owner's whole process, with VXLAN, MD5 and the journal.

| | border | BIRD 2.0.12 |
| --- | --- | --- |
| CPU for a route, µs, in two runs | 1.64, 1.72 | 4.23, 5.22 |
| the same at its shadow; at its gate | 1.40, 1.55; 0.59, 0.69 | |
| resident bytes for a route | 17.6, 17.5 | 166 |
| another VPN's longest delay while a table flaps, ms | 19, 11 | 47, 42 |
| a move to a host with no copy, s | 0.57 | |

So one reflector costs 0.39 and 0.33 of BIRD's CPU. With its shadow and its gate it costs 0.86 and 0.76.

- **No dictionary of paths.** Routes share a path only if they came in one UPDATE. A table that came one prefix to an UPDATE
  would take about 38 bytes a route, by arithmetic. Sandboxes pack theirs.
- **A peer that never catches up** with one RD's changes is sent the most restless prefixes last. Other RDs take their turns all the same.

The search of the index was 30% of the CPU. It now compares eight bytes at a time, with one branch for a whole run of entries.
Two runs before that took 1.75 and 2.01 µs a route, and one after it 1.64, which is within this machine's noise.

## One VPN's memory

The first attempt closed the session of the peer that used most, which could be the reflector, with every VPN on it. Flushing the
largest RD would punish an honest full table for a flood that is spread over many RDs. So a VPN, by route target, may take four times
what is still free, as in a switch's shared buffer. Nothing is flushed or closed, and a smaller VPN always finds room.

The design discarded every route that no client imports, and refreshed a reflector once a minute at most. A new customer could then
wait a minute for its routes. So such routes are kept while the border is under a quarter full.

## Wrong guesses

- "A change visits only its table's subscribers" seemed enough. But an Internet gateway has its default route and its table under one RD,
  so every default-only customer subscribed to 900,000 routes. Now a change visits only those who want its targets, and a first feed reads
  only between the first and last record of the sources that it passes.
- Ending a slice in the middle of an UPDATE split its record, so memory would have depended on timing. Slices now end on multiples of 64 prefixes.
- The first attempt passed on only the first label of a stack, which leads somewhere else. Such routes are now taken as withdrawn.
