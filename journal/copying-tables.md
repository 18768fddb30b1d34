# Copying a table that keeps changing

Topic: ownership. A copy sends routes while they change, and the target rebuilds the table. There is no snapshot.

## The problem

A drain copies ten full tables in a few seconds while their owners keep routing. The copy then replays the owner's
journal, so it must be exact: not only the same routes, but the same half-read log, backlogs and half-done sweeps. No
step may stall the host.

## Ship it built, or rebuild it

Both were built. `ninja -C build shipping_experiment`, then `build/experiments/shipping_experiment
--benchmark_repetitions=3`. One 900,000-route table, CPU time on a fully busy 2.3 GHz VM, medians. Each copy is compared
with the original, route by route.

| | bytes a route | sender, ms | receiver, ms | on the wire at 40 MB/s, ms (computed) |
| --- | --- | --- | --- | --- |
| send routes, rebuild at the target | 9.5 | 65 | 133 | 213 |
| ship trie nodes and pool pages as they lie | 21.7 | 11 | 26 | 489 |

**Chosen: rebuild.** Shipping takes a fifth of the CPU, but the wire is the scarcer thing: an unpaced copy stalls a
one-core machine's packets, so copies are paced to 40 MB/s, and at that rate the smaller stream arrives in under half
the time. With no pacing and a fast network, shipping would win.

The experiment also flatters shipping. It needs the table to stand still, checks nothing, and works only between
identical builds, while patching runs two releases side by side. Tracking changed pages and validating pointers would
cost more; how much was not measured.

A third way is to feed the target the routes as announcements. Import alone takes 224 ms (`routing_bench`), and it could
not carry the log or the sweeps.

## No snapshot

Freezing the table needs copy-on-write, which every update would pay for, or a pause. Instead the sender walks in prefix
order and the table notes each prefix that changes behind the walk, once however often it changes. When nothing is left,
the last chunk adds the small state. So the copy is exact as of its *end*, and no journal has to be kept while it runs.

**A wrong guess.** A copy ends only if it is sent faster than the table changes, and the customer's CPU limit was
trusted to see to that. It did not: in `noisy-neighbour.yaml` the customer that floods UPDATEs stayed copying until its
flood ended. The host gives a busy shadow one chunk for every 64 batches of journal, which is far less than they change.
Now each change runs up a debt of 128 bytes, chunks pay it off, and while the sender is in debt its chunks go before the
sandbox's other work. That slows the flooder, through TCP, and nobody else. The drain took 41.9 s before and 2.9 s after
(one run each, on an overloaded machine). A copy that is waiting for its pace or its receiver still does not brake the
sandbox, so a flood that outruns the pace itself could keep it from ending.

## Details that mattered

- **Names, not ids.** Each attribute set and path is defined at first use under a small number. The receiver interns it
  under an id of its own and derives best paths and next hops itself. A pool slot that is reused during the copy is
  noticed by its serial number.
- **The log is streamed too.** It can reach 14 MB behind a slow peer, which is no "small state".
- **Names are forgotten in slices.** The receiver holds 300,000 references for them, and should not drop them all in the
  last step.
- **The receiver checks sums:** prefixes, each peer's counts and the pools' logical size. That also makes every copy in
  the tests a leak check, since a copy holds only what can be reached.
- **Both sides wait for memory,** as paths lie in order of arrival. Prefetching took the sender from 98 to 60 ms, and
  the receiver only from 137 to 128 (one run each).
- **Chunks of 16 kB** take 0.13 ms to make and 0.27 ms to take in; the longest were 0.8 and 0.6 ms. At 64 kB the longest
  was 1.9 ms, for no gain.

The aim was a second of CPU on each side for ten tables. The sender meets it with 0.7 s; the receiver misses with 1.4 s.

## A second pass

Real hosts spent far more on a copy than the benchmark above. The lab's table has two paths for half its prefixes and
many paths to a set of attributes, and takes 11.8 MB. A profile showed waits for memory and little else.

- **The receiver followed every route to its paths,** to count a reference and to add to its peer's tally. Now a name
  holds the whole entry and 64 references in advance, and its uses are booked when it is forgotten, in order
  (`received_names.h`).
- **The sender fetched a list ahead, but not its paths,** and grew the chunk for every number.
- **Prefixes were coded an octet at a time** and then copied whole, which stalls the processor.

The stream is the same, byte for byte. CPU for one copy on real hosts, by `perf` over five moves, in alternating runs on
a busy machine:

| ms | before | after |
| --- | --- | --- |
| sender | 196, 220, 211 | 132, 123, 113 |
| receiver | 398, 489, 464 | 356, 357, 328 |

**A wrong guess.** Counting references was nearly two fifths of the receiver's profile, and removing it gave a quarter.
Some waits only moved to the next instruction that needs memory. What is left is spread over the pools' indexes,
attributes that a new path shares with an old one, and the trie. To hide those the receiver would have to read ahead of
its definitions; that was not built. Nor was compression tried.

## What the fuzzer found

Within a minute or so, a stream that the receiver accepted gave a table that could not be copied again. The counts of a
peer agreed, but its generations were not checked against one another or against its routes'. With those checks added,
that input is refused, and `table_copy_fuzz` ran ten minutes clean under the sanitizers (1.9 million inputs).

## A flood that used up the pace

One run of `hostile-customers.yaml` in three missed its drain time. Two copies shared a source's 40 MB/s, and 2,000 heavy
UPDATEs a second kept both busy: 437 MB each for a table of 54 MB, for 23 s, until the flood ended. Putting chunks first
does nothing while they wait for the pacer. Chunks that pay off changes are now outside the source's pace, and attributes
count four times, not twice. The same seed then copied 82 MB in all and drained in 1.2 s. The receiver's 40 MB/s still
applies, so a customer that can churn over about 10 MB/s of attributes could hold up a drain of its own host, [until it was braked](bugs/churn-holds-up-drain.md).
