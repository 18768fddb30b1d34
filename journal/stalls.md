# Two stalls that were not a host's

Topic: packets. Timing the steps of a round showed that two stalls were the lab's and, probably, the machine's.

**Problem.** The longest route delay in `drain-150.yaml` had gone from about 25 ms to about 70. And in `full-site.yaml`
some hosts were silent for over 30 ms as a drain began, so that shadows stood in and packets were reordered. Our guess
for both was a piece of work that does not yield.

**How we looked.** The event loop now times four steps of each round, and logs `event=stalled` for one of 10 ms or more,
with the CPU time that the thread used meanwhile. That tells work from waiting for a core. For two runs we also printed
each slow route with its time, and how long customers waited for a turn. All runs were shortened, to 18 and 22 s, and
the machine had other work.

## The route delay was the lab's

No host stalled by working. Every route that took over 27 ms was sent in the first tenth of a second of the load, ten
seconds before the drain.

The lab holds customers on the hosts of `start_on` by their config, and takes that hold off before time 0. That is a
change to all 450 customers. The lab did not wait for it to come into effect, so the first routes queued behind about a
hundred new configs on each host. A profile of those 120 ms showed hosts applying and replaying config. Now the lab
waits. Which commit made it start sooner was not traced.

| longest route delay, ms | |
| --- | --- |
| before, seed 31 twice | 53.7, 64.8 |
| the same runs, from the drain on | 23.0, 26.6 |
| after, seeds 31 and 32 | 26.2, 27.4 |

Perch is no faster for this. A change to every customer at once does delay routes by some 60 ms.

## The silent hosts were not seen again

In two runs of `full-site.yaml` no shadow stood in and no packet was reordered. Hosts and I/O nodes logged 37 stalls, a
host's longest being 13 ms. In 36 of them the thread had its core for half the time or less, and the other was an I/O
node catching up after such a wait. So the likely cause is 39 nodes and the lab on 32 cores. That is not shown for the
runs that did reorder, which had no such log.

Routes took up to 70 ms in one run and 177 ms in the other. In the second that was as the drain began: one host had 94
customers waiting for up to 93 ms for a turn, on a machine where a node waited for a core for a quarter of the run. A
shadow's replay waits in that queue behind copies, and its owner's UPDATEs wait for the replay. Serving first those who
were idle, as fq_codel does with flows, should shorten that. It was not built.

## Found on the way

A copy that was given up was freed in one go, and a full table takes 3 ms to free. It is now freed a slice at a time, as
a whole sandbox already was.
