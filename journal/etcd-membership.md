# Starting an etcd member on a disk that may be old

Topic: controllers. An etcd member resumes on its disk unless that is empty, unreadable or shown to be old. A lost voter is removed only while enough others remain.

**Problem.** Raft assumes that a disk keeps what it acknowledged. Say a write is on A and B while C lags, A dies, and
B comes back from a snapshot of its disk. B and C elect a leader, and the write is gone. We did exactly that with
the check below defeated (C's memory of B erased by hand): 3 writes acknowledged and 2 found, in 3 runs of 3, with
no error from etcd. An old disk cannot be recognised from itself, and an empty one looks like a first start.

## The first design, and how it failed

It trusted no disk while the others had a quorum: a returning member removed itself, erased its log and joined as a
learner. A member that had no leader for 20 s did the same. That turned a cut link into a lost disk, and nothing bounded
how many members were between removal and promotion.

| scenario | first design | now |
| --- | --- | --- |
| `controller-link.yaml`, seeds 1 to 3: one cut link, then one crash | 34 of 70 changes acknowledged, and never a leader again | 70 of 70 |
| `five-controllers.yaml`: cut links, then two of five disks lost | three voters were left, and then no quorum; with the sole-survivor step, 29 acknowledged revisions were gone | 193 acknowledged, 0 lost, no operator |

Our mistake was to think that erasing a disk is safe once a quorum has agreed to it. That quorum was of a cluster that
we had just made smaller.

## Options

These were argued; only the last was built.

| option | why not |
| --- | --- |
| Start on whatever is there | The case at the top does not even panic. |
| After a loss of power, wait for every controller | One destroyed machine then keeps the site down. Raft would still not have to elect the longest log. |
| Keep the member's id, and let it refill an empty log | It votes before it has caught up, and the leader's first heartbeat makes it panic. |
| Remove the old voter if the list shows all the others | Two of five can both look, and then both remove: three voters, and a quorum of two. |
| Use etcd's one learner as a lock around that | A dead learner must be evicted, and its removal may still be on its way. |
| Always promote the learner first, and remove the old voter after | Safe, but for a moment three controllers have four voters, and the crash of any one stops the site. |
| **Retire the old voter; remove it when enough others remain** | Chosen. |

## The rules

1. **A member that runs is left alone,** unless [a controller is revoked](bugs/revoked-controller.md).
2. **A good disk resumes.** If the others have a quorum, the controller first commits an empty entry through them. Every
   earlier write is then on a majority without this disk, so even an old disk that nobody has exposed can lose nothing.
   If etcd ends by itself on that disk before it has voted, the disk counts as unreadable.
3. **Without a quorum, a disk needs witnesses.** Twice a second each controller writes down the Raft index that its member
   has reached, and only then tells the others, who write down the highest that they have heard. So a good disk is never
   behind anyone's memory of it. One that is behind never votes again. Any other may start once a majority of the
   controllers answer with disks of the same cluster; it waits 3 s first if some do not answer.
4. **An empty, unreadable or old disk joins as a learner.** Its old voter is first *retired*: its peer URL is changed to one
   that leads nowhere. That frees the address, and leaves the size of the quorum as it was. A retired voter is removed
   only after a linearizable look at the list has shown that the voters that are not retired have, by themselves, a
   quorum as large as a majority of the configured controllers.
5. **A cluster is founded only when every controller answers and none has ever known one.** The first by name starts a
   cluster of one, and the others join by rule 4. The store is closed until the quorum is a majority of the controllers. A sole survivor is
   the same case, but [takes a snapshot first](bugs/sole-survivor.md). If only a bare majority join,
   [placeholders](bugs/three-of-five-after-a-survivor.md) raise the quorum to that size.

**Why rule 4 needs no lock.** Take the last look that allowed a removal. It saw enough voters that were not retired. Each
of those can be removed only after it has been retired and somebody has looked again, and there has been no later look.
So they are all still voters, however late the earlier removals arrive. Each controller runs one member, so a quorum is
that many distinct controllers.

Rule 4 holds within one cluster. [A disk of another](bugs/blank-cluster-erases-good-disks.md) waits for the operator.

With one disk lost of three or five, the old voter goes at once: two of two, or three of four, is still a majority. With
two of five, the second stays until the first learner has been promoted. An even number of controllers always promotes
first.

Rule 5 removed the founding charter, its tickets and its staggered start, and rule 1 the timer for a missing leader.
The files of membership went only from 971 lines to 963, as they gained rule 4, a controller's new address, and checks
on the sole survivor's mark. We had hoped for more. What remains is mostly rule 3, which no etcd offers.

## A controller at a new address

Every node has the list of controllers in its `node.yaml`. We did not want a replacement to restart 100 nodes, nor a second
copy of the list in etcd. etcd's own list of members already says where each name is, so controllers note the addresses in
it, and keep them in `record.json` for a start without a quorum. Hosts and I/O nodes are told by the leader where the
followers are, and by the followers where the leader is. We first built only the second half; the test froze both
followers, and the nodes never found the new leader. Taking a name from another address needs `replaces` in `node.yaml`,
so an old machine that is switched on again cannot take it back.

## Not covered

- **An old disk that no witness can expose, while the others have no quorum.** That is a copy from the last second or so
  before the fault, or one whose only witnesses were cut off since before it was taken, or have old disks themselves. It
  can then lose a write whose other copies are all on controllers that are down or lose the election. No design can tell
  this from a disk that never had the write, short of waiting for every controller. [The longest log has since been made to win.](bugs/unexposed-old-disk.md)
- A machine rolled back with its memory, so that nothing restarts; a disk that lies about `fsync`.
- A majority of disks lost. That needs an operator, and [a new era](eras.md).
- With two of five disks lost, there are six voters for a moment after the first promotion. If that controller dies just
  then, the site waits for it or for the operator. No write is lost.
- The tests kill processes. They do not cut power, so they do not check that the right things were synced.

With a heartbeat of 50 ms and an election timeout of 500 ms, freezing the controller that led both Perch and etcd gave a
new leading controller after 1.0 to 1.8 s (8 runs, median 1.1 s).

## What went wrong

- **A promotion could be forgotten.** Killing everyone just after a rejoin sometimes left two of three unable to elect
  until the third started. Our reading is that etcd records a commit index only along with a later entry, so both came
  back believing that one was still a learner. A member now commits an empty entry before it calls itself a voter. The
  stall was seen in 2 of 5 runs before and 0 of 5 after.
- **`--force-new-cluster` lost an acknowledged write** in the first run of its test. It drops what the survivor does not
  know to be committed. We had expected it to keep the whole log. The test and the instructions now promise only that
  much.
- **A good disk was given up in one run of its test,** on a busy machine, and not in 74 more. We had no log of it. The only
  cause that we could find is that a killed etcd keeps its ports for a while, so that its successor ends with an error,
  which we put down to the disk. Holding the port does reproduce it. The controller now waits for the ports.
- etcd's strict check of reconfigurations refuses even a learner while any voter is down, so one controller that stays
  away would keep the next from rejoining. It is off. (Read in its source, not tried.)
- etcd can apply a transaction and then answer "database space exceeded", so the store calls that an unknown
  outcome and not a refusal. (Also from its source.)
- **The largest transaction (32 MB) can be lost on a starved machine:** in 3 runs of 6 with all three members on two
  overloaded cores, seemingly to an election. Our first guess, that the store gave up on a busy member too soon, was
  wrong: waiting longer changed nothing. The store rightly says "unknown" and the caller repeats it. We kept the short
  election timeout, since customers wait for a takeover and only an operator waits for a huge change.
