# Starting an etcd member on a disk that may be old

**Problem.** Raft assumes that a disk keeps what it acknowledged. Say a write is on A and B while C lags, A dies, and
B comes back from a snapshot of its disk. B and C elect a leader, and the write is gone. We did exactly that with
the check below defeated (C's memory of B erased by hand): 3 writes acknowledged and 2 found, in 3 runs of 3, with
no error from etcd. An old disk cannot be recognised from itself, and an empty one looks like a first start.

## Options

These were argued; only the last was built.

| option | why not |
| --- | --- |
| Start on whatever is there, and rejoin if etcd panics | The case above does not panic. |
| Always rejoin afresh | Needs a quorum of the others. After a loss of power nobody has one. |
| After a loss of power, wait for every controller | One destroyed machine then keeps the site down. Raft would still not have to elect the longest log. |
| Peers remember how often each controller started | Misses a snapshot taken during the last run, which is the usual kind. |
| Found with one member and add the rest | Simple, but config could be acknowledged while it is on one disk. |
| **Rejoin when possible; otherwise ask witnesses** | Chosen. |

## The rules

They are `decide()` in `src/daemon/etcd/standing.cc`, and apply whenever a member is to start, also after etcd alone
crashed.

1. **If the others have a quorum, the disk is not used,** however good it looks. The member is removed, its log
   erased, and it joins as a learner under a new id. It is promoted when it has caught up.
2. **Otherwise a disk needs witnesses.** Twice a second each controller writes down the Raft index that its member has
   reached, and only then tells the others, who write down the highest that they have heard. So a good disk is never
   behind anyone's memory of it. A disk that is behind is marked for good, and waits for rule 1, as an empty one
   does. Any other may start once a majority of controllers answer with disks of the same cluster. It waits 3 s
   first if some do not answer, or if the others could be about to elect a leader without it.
3. **A cluster is founded only when every controller answers and none has ever known one.** The first by name writes
   a charter that lists a random ticket from each process. A ticket is good for one start, so a controller that is
   wiped later cannot found again. No controller touches the store before its own disk names the cluster.

The Raft index serves as the counter because it only grows, across rejoins too, and stands still when nothing is at
stake.

## Covered

Each is a test in `tests/daemon/test_etcd_membership.py`, on real processes.

- A minority returns on good, old or empty disks while the rest keep a quorum; two of five at once.
- All are killed, and only a majority returns.
- The case at the top, with an old disk or an empty one: B stays out until A is back, and the write is there.
- Two of three are wiped while the third is down: no new cluster is founded.
- A learner is abandoned (etcd 3.4 allows one): the next controller evicts it after 5 s.

A throwaway loop also killed minorities or everyone at random, gave a minority bad disks, and killed again during the
recovery: 150 rounds over clusters of 3 and 5, 13,865 acknowledged writes, none lost, never stuck. Old disks there
were at least 2 s old. It ran before the fixes under "What went wrong".

## Not covered

- **An old disk that no witness can expose, while the others have no quorum.** That is a copy from the last second or so
  before the fault, or one whose only witnesses were cut off since before it was taken, or have old disks themselves.
  It can then lose a write whose other copies are all on controllers that are down or lose the election.
- A machine rolled back with its memory, so that nothing restarts; a disk that lies about `fsync`; `etcd/` restored
  without the `record.json` beside it.
- A majority of disks lost, or all of them (which is a first start). The first needs an operator: see
  [perchd](../docs/perchd.md). Changing the list of controllers is not supported.
- **The price of rule 1:** from its removal to its promotion a controller's disk counts for nothing, though it may have
  been good. If one of the other two is destroyed in that window, the third has every write but no quorum, and the
  operator must declare it the sole survivor.
- The tests kill processes. They do not cut power, so they do not check that the right things were synced.

## Times

From starting the processes until all vote. Five runs each on loopback, with almost no data, on a busy machine.

| | 3 controllers | 5 controllers |
| --- | --- | --- |
| first start | 0.4 to 0.7 s | 0.5 to 0.6 s |
| the largest minority rejoins | 0.2 s | 0.3 to 2.3 s |
| all were killed | 0.2 to 1.1 s | 0.2 to 2.7 s |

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
- **A first start took up to 4.5 s.** Each new member asks the others whether it has been seen before, while they are
  asking too and not yet answering. They now start 100 ms apart.
- etcd's strict check of reconfigurations refuses even a learner while any voter is down, so one controller that stays
  away would keep the next from rejoining. It is off. (Read in its source, not tried.)
- etcd can apply a transaction and then answer "database space exceeded", so the store calls that an unknown
  outcome and not a refusal. (Also from its source.)
- **The largest transaction (32 MB) can be lost on a starved machine:** in 3 runs of 6 with all three members on two
  overloaded cores, seemingly to an election. Our first guess, that the store gave up on a busy member too soon, was
  wrong: waiting longer changed nothing. The store rightly says "unknown" and the caller repeats it. We kept the short
  election timeout, since customers wait for a takeover and only an operator waits for a huge change.
