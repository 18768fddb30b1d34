# Leadership

Topic: controllers. Every write rewrites the leader key. On any doubt the leader forgets all and stands again.

## The problem

If a rack is cut off with a gate and the leading controller in it, a new leader must replace the gate before any hold
timer fires: BIRD can leave 3.75 s. And the leader must never say "refused" of something that is stored later.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| etcd's leases and its election recipe | Leases count in whole seconds, and a new etcd leader renews them all. That comes on top of etcd's own election, in just the case that matters. |
| Whoever is beside etcd's leader leads | It ties us to one store, and still needs a guard on every write. |
| A heartbeat key, and writes guarded by a separate generation key | Writes can overlap. But one of unknown outcome can land at any later time in that generation, so each kind of write needs its own way to settle it. |
| **A chain: every write rewrites the leader key, and compares it** | One at a time, so batched. A write of unknown outcome is dead as soon as anybody has taken over. |

With the chain, the leader never has to find out what happened: on any doubt it throws its memory away and stands
again. That let it decide in memory, ahead of etcd, with no rollback code. The price is a reload after every etcd
hiccup. A whole document is one transaction (etcd's limits are raised for that), so no staging scheme was needed either.

## Measured

`perch-lab`, real etcd, 200 customers in 3 racks, on a shared 32-core machine at a load average of 50 to 60. Each figure
is the worst gap in any customer's packets, in ms, in one run. No session was reset in any of them.

| fault | a new leader waits 400 ms for missing nodes | only 100 ms if the others miss them too |
| --- | --- | --- |
| a rack cut off with the leader, a gate and two hosts | 1,908; 2,434; 2,692 | 2,183; 1,691; 1,588 |
| a gate and the leader killed | 1,103; 1,772 | 1,523; 1,102; 1,072 |
| a gate paused | 892; 908; 939 | 914; 904; 931 |

The first column is one seed at three commits, the second three seeds at one, so they compare only loosely. In virtual
time, where nothing else differs, the shorter wait took the first fault from 1,380-1,500 ms to 1,100-1,200 over five
seeds.

Taking the compare out of the chain fails three tests of `tests/controller`. Telling nodes of terms before they are
committed fails thirty.

## What went wrong

**A tug of war.** On a starved machine with 2,500 customers, one of them went through five terms in 100 ms. The leader
had given up an owner, heard it again, and proposed a term to go back. By then the first term had started, so now the
*other* host was "a working owner about to be replaced", and so on. Two thousand seeds of random faults had not shown
it, because they only asked whether all was well in the end. The wrong guess was that a term which has not been seen to
start can be called off for free. Now one whose owner has a copy is left to run until it is overdue. The same log showed
why it began: the leader trusted its own hearing over the gate's for a term that had not yet started.

**A report from before a release.** Random faults found it at seed 789. A host was told to drop its copy of a customer
(it was *released*), was wanted again, and then made shadow on the strength of an "in step" that it had sent before the
release reached it. Now a released host is not assigned again until it has said that it holds nothing.

**Shadows that had been quiet too long.** A real drain's log showed copies that began and never ended. A shadow counts
as stalled when it is out of step and has not changed for a minute. For a moment after each handover every shadow is out
of step, and a healthy one has not changed for hours. No test had been idle for a minute first.

**A failed move promoted the shadow.** When a move's target died in the handover, the search for a successor began with
the shadow, although the old owner was well. Harmless, but a needless move.
