# What a site costs

Topic: packets. Journal batches that are not urgent share writes, a host's shadows keep to few other hosts, and nodes wake less often. The delay still misses its goal.

**Problem.** `full-site.yaml` failed on 32 cores. Its hosts spent 7 to 10 µs on a packet that a busy host forwards in
one, so the cost was in something other than packets. It passes now, but its delay at 99% is 2.7 to 4.4 ms, and **the
goal of 2 ms is missed**. [docs/performance.md](performance-runs.md#a-whole-site-on-one-machine) has the results.

Counts and profiles are from a shared Intel machine, one run each, with other work beside them. Delays are from an idle
AMD one, as the shared machine's say nothing.

## Where it went

| the whole machine, at 2 million packets/s | before | after |
| --- | --- | --- |
| hosts, cores | 13.4 | 9.2 |
| I/O nodes | 4.0 | 2.8 |
| the lab | 7.0 | 4.9 |
| TCP segments a second | 149,000 | 45,000 |
| datagrams a second | 806,000 | 523,000 |

"After" includes the faster packet path that was built meanwhile. Without it the hosts were at 10.8.

**The connections that carry journals** took about 4 of the hosts' cores, in TLS, TCP and waking. Each host had one to
every other, 33 × 32 in all. Every BGP keepalive that came in made a batch of the journal, a write to the shadow, its
answer, and often a bare TCP ACK.

| | segments a second |
| --- | --- |
| every batch at once | 149,000 |
| a batch that holds back only bare ACKs to the peer waits up to 25 ms, to travel with an urgent one; only idle streams are pinged | 84,000 |
| **and an owner's small customers keep their shadows to eight hosts** | 45,000 |

A batch with an UPDATE behind it leaves at once, so routes are no later. [Rule 5](../docs/ownership.md#the-rules) still
holds, since the ACK waits as long as its batch does. Delaying every batch by a tick was rejected on paper, as it would
add to every route's delay, and with 32 connections two batches would still seldom share one. Eight partners share a
dead host's load less evenly than 32. Large tables still go anywhere, as they decide how long a drain takes.

**Most datagrams were the lab's.** Each of 15 shards had three switches, and a gate sent a bundle to each in every
round. In a large run a shard is now one switch. Under load it also sleeps until its next burst, where it used to be
woken for each datagram; the kernel stamps arrivals, so no delay is hidden. This makes the test easier, and a site with
45 busy switches pays more than these figures.

**Nodes woke too often.** A node [lingered](packet-rates.md#a-datagram-costs-the-same-whatever-is-in-it) only after a
round that had read a datagram, and any timer ended the wait. With `linger_us: 5000` a host still woke 2,000 times a
second. Now, while datagrams are dense, messages and timers wait too, and it wakes 200 times: a site with almost no
traffic went from 4.4 cores of hosts to 2.3 (the second run on a quieter machine). The price is that each hop of a
handover can take one linger. A node does not count that lateness as a stall of its own, so a crash is noticed no later.

## The tail is the scheduler's

With a quarter of the machine idle, a host still waits for a core for up to a fifth of its time. On the idle machine,
with small tables, no drain and 9 s of load:

| | delay, median and at 99%, ms |
| --- | --- |
| 12 threads in the lab | 1.3, 4.0 |
| 8 threads | 1.2, 2.3 |
| 8, and a linger of 150 µs | 0.9, 2.6 |
| 8, and 450 µs | 1.6, 2.9 |
| 8, and every host tied to a core, two to each (three runs) | 1.1 to 1.2, 1.9 to 2.3 |

The last row was done by hand with `taskset` and is not in the lab. It is the best lead, but was not tried with the
drain, and a fixed pair of hosts cannot part when one is busy. Kept: I/O nodes get cores of their own even when hosts
cannot, which on the shared machine took the median from 3.1 to 1.3 ms. Nodes also ask the kernel for turns of 300 µs.
That was argued; a trial on the shared machine could not tell it from noise.

## The cold start

On a machine with cores to spare it needed no pacing. A site's 75,000 sessions are up 2.6 to 5.4 s after the first
config is sent, and no hold timer expires, as sandboxes take turns and keepalives do not queue behind tables. The lab
now reports this, where before it ignored all that preceded time 0.

The leader has since come to start [96 customers at a time](../docs/controller.md#planning). At first those that waited
for a fence kept their places. In a test with two hosts, a gate and a host fell silent as 400 were added: all 96 places
filled with such customers, and 209 were never placed. They no longer count.

## Twelve sites on one machine

With no traffic to speak of, a site at a hold time of 9 s still takes about 3 cores, so twelve cannot fit.

| hold time, I/O nodes a site | cores | outcome |
| --- | --- | --- |
| 30 s, 4, all sites started at once | more than there were | OPENs timed out, 42,000 terms were repaired for nothing, and it had not settled after 150 s |
| 30 s, 4, in turn | 23 to 26 | passed a short form; collapsed in the long one |
| **90 s, 2, two sites at a time** | 19 | passes |

The collapse came when other work took two thirds of the machine during the patching. Segments went unanswered, sessions
fell to retransmitting, which costs several times their keepalives, and it had not recovered four minutes later. Whether
the other work lasted all that time is not known. A host with a core of its own would spend a few percent on this
(argued), so we left it. Do not run hosts on cores that are oversubscribed tenfold.

## Controllers

The leader and its etcd take 0.2 of a core at rest, 0.41 while a site with its real tables is patched, and **0.5 to 0.6
when the tables are tiny** and 300 customers move each second. That includes answering the lab, which asks about a
hundred times a second. The profile is flat. Kept: nodes are found by hash, and an etcd member that has just answered is
not probed.

## Wrong guesses

- **That any bare ACK could wait.** One that follows long work reopens the peer's window. We found it by reading, after
  the cold start had gone from 32 s to 49 and 67 s on a busy machine. Such a batch no longer waits, and it is 30 s.
- **That heartbeats were a large part.** They are at most 40,000 datagrams a second. Slower ones for shadows were not
  built.
- **That etcd was busy with the planner's transactions.** Holding them to 50 a second changed nothing (0.18 of a core
  against 0.18), and was taken out. So was running etcd on one thread, which saved a tenth.
- **That all removals of a node went through one place.** The hash index missed one, and kept a dangling pointer until a
  test of quarantine showed it.
