# Giving memory back

Topic: packets. jemalloc, so that a drained host shrinks without a stall.

**Problem.** A host that has handed over ten full tables should shrink, and must not stop forwarding while it does.
Tables grow side by side among small objects that stay, so the freed memory lies in the middle of the heap.

**Trial.** `experiments/allocator/run`: ten mock tables of 40 MB, freed block by block, then 5 s of small
allocations, all on one core. Three runs, on a machine that was compiling on other cores. The tables are a
mixture of 64 kB blocks and small objects, not Perch's own.

| allocator | full | 5 s after leaving | longest stall |
| --- | --- | --- | --- |
| glibc | 415 MB | 416 MB | 0.3 to 0.4 ms |
| glibc, `malloc_trim` after each table | 415 MB | 10 MB | 6.8 to 7.3 ms |
| mimalloc 2.0, defaults | 416 MB | 415 MB | 0.1 ms |
| jemalloc, 2 s decay | 438 MB | 13 MB | 1.1 to 1.3 ms |
| the same with its background thread | 438 MB | 13 MB | 2.6 to 3.4 ms |

**Choice.** jemalloc with its background thread. `malloc_trim` cannot be given a limit, and 7 ms is more than a
whole drain may add to a stall. It also needs someone to know when to call it. jemalloc costs 5% more when full,
for these sizes.

The background thread measured worse than letting the allocating thread purge. It was chosen on an argument, not
a measurement: jemalloc without it purges only when the program allocates, which the trial does all the time and
a host that only forwards does not. mimalloc was not tuned.

**Wrong guess.** That the background thread would hide the stall. On one core it only turns it into a time slice.
