# What an idle customer costs

Topic: routes. To fit in 64 kB, a sandbox keeps its config in serialised form, and its short-lived buffers apart from the objects that stay.

**Problem.** A host grew by 84 kB for each customer with 50 routes and 30 sessions. The goal is 64.

We had first taken the heap of one sandbox, 69 kB in `sandbox_bench`, for the figure. A host really grew by 97:
customers have policies, the allocator rounds up, and the host keeps its own state. Sharing the compiled form of equal
policies gave 84. Trimming every struct was then estimated to give 73, and we stopped.

**A second look** took jemalloc's own profile and statistics from a host with 1,100 of them. Of 90 kB in that run, 75
were live and 15 were holes in slabs, which the first profile had not shown at all. The largest live parts were the
config (20), BGP and TCP (18), paths (11) and the table's peers (9).

| change | kB, one run each on a busy machine |
| --- | --- |
| before | 90 |
| the config stays serialised (`config/packed.h`); one cache of encoded attributes for the thread; no deques for empty queues | 73 |
| a session's first connection and a peer's first view of the table need no allocation of their own; buffers grow by powers of two; slabs of one page for small objects | 68 |
| each peer is one allocation of 512 bytes | 71; but 62 by the bench, when the machine was calmer |

On a busy machine the figure includes keepalives that wait for the shadow. Three later runs of the bench gave 63.8, 63.3
and 63.7, so the goal was met with little to spare. At 2886437, on an idle machine, it is missed: 64.3, 66.1 and 65.7.

**A third look** found 10 MB of holes in a host with 1,100, a third of them among objects of 6 kB. A follower kept each
batch at its exact size, and so did TCP's queues, among the tables' own objects. Both now grow by powers of two, as the
owner's journal already did.

| a host with 1,100, alternating runs on a shared machine | MB |
| --- | --- |
| before | 106.5, 106.7, 105.7 |
| TCP's queues alone | 106.2, 105.4 |
| both | 102.5, 103.5, 102.3 |

The bench then gave 63.9, 63.9 and 63.1 at 4e9ce7c, so there is again little to spare. Packing a peer into the next
smaller size of allocation would save 1.9 kB, but takes 64 of its 504 bytes, which is more than its padding. That was
computed, not tried.

**The config.** Its structs have room for every option: 232 bytes a neighbour, 392 a term. Interning the names and
narrowing the lists was computed to save 6 kB, and would have touched every user of the config. Serialised, it takes 5
instead of 20, and owes nothing to customers being alike. The price is a decode when a session opens, and a few when the
config changes. That was not timed.

**The holes** come from a cold start, when every customer has short-lived buffers at once, of the same sizes as objects
that stay. The caches of encoded attributes were suspected first, and sharing one did not close the largest hole. The
two remedies in the third row were not measured apart.

**Wrong guesses.**

- That one vector of peers would be smallest. At 16 kB jemalloc adds a page to it, and Debian's build refuses the option
  that stops that.
- That `std::deque` is free when empty. It takes 576 bytes, and a replica had three.

**Not built:** copying a quiet sandbox into an arena of its own, which would close every hole. It ties the sandbox to
one allocator.
