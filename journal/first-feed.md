# Feeding a peer that comes late

Topic: routes. A peer that connects late is sent the table in the order of attributes, from a temporary index. Changes do not wait for that.

## The problem

A peer that connects when the table is already there must be sent all of it. That was done by a *sweep*, a walk in
prefix order, which packs poorly: 563,000 UPDATEs instead of 150,000. It happens to every reflector after a restart, and
to any peer that is a moment late at a cold start. Besides, a change to a prefix that the sweep had not reached was sent
only when it got there. When many sandboxes restart together their sending is paced, and that can then take over a
minute.

Prefetching had taken one such sweep from 1.12 to 0.64 s, and done nothing for 28 in step. The cost is by the UPDATE,
and falls on the owner, its shadow, the gate and the peer alike.

## Options

Only the last was built; the others were rejected by argument.

- **Regroup more prefixes at a time.** An origin's prefixes lie all over the table, so nothing short of all of it would
  do.
- **Keep the log for peers that have yet to connect.** Cheap, but it covers only a cold start, and replays history:
  after a restart the reflectors would see every best path that had come and gone.
- **A permanent index from paths to prefixes.** It takes 4 or 5 bytes a route, and only 4 are left of the goal of 48.
- **A snapshot by path, read like the log.** This was the design that we had noted down. It must be exact as of one
  place in the log and travel with copies, and every change would wait behind all of it.
- **A temporary index that follows from the routes.** Prefixes go into 4,096 buckets by a hash of their best path's
  attributes.

We call sending a table in that order a *feed*. It is simple because the order depends on the routes alone. A peer's
whole state is a cursor, made of a bucket and a prefix, and whether the peer holds a route can be told from the route. A
copy of the sandbox need not carry the index, since the receiver can build its own, a slice for each chunk. The index is
kept up to date, so peers that start at different times share it.

A change would upset that, as it can move a prefix from behind the cursor to ahead of it. So a change is always sent at
once, and its prefix noted as *early* for that peer. That is also the cure for the wait.

## Figures

On real processes (`scripts/bench --only first_feed`, three runs). The sweep's and the rivals' are from earlier runs, so
only the UPDATEs compare exactly. The machine was busy on both.

| | owner's CPU in s, by sweep | by feed | UPDATEs to each, by sweep | by feed | another daemon's CPU, s |
| --- | --- | --- | --- | --- | --- |
| 1 peer | 0.87, 0.60, 0.55 | 0.46, 0.52, 0.50 | 563,000 | 150,183 | BIRD 2.9, 3.2 (899,000 UPDATEs) |
| 28 peers | 15.6, 12.2, 13.8 | 3.0, 2.9, 2.2 | 564,000 | 150,183 | FRR 37.7, 39.3 (150,000) |

The index takes 24 bytes a prefix while a feed lasts (computed). One peer pays for building it alone, and so gains
little CPU at the owner, only bytes.

We overlooked that every table of a host can be fed at once, as when a reflector restarts. That took a host from 106 to
148 MB. Above 54% of its memory a host now feeds in the order of prefixes (`feeds-on-a-full-host.yaml`). At first a
shadow followed its owner's choice, whatever room it had itself. It cannot do otherwise, as it must send the same bytes,
and without the index each pull would walk the whole table. So from format 4 on it tells its owner when it is above 54%,
and the owner then builds none (`tests/sim/feed_test.cc`). A host that copies a sandbox in mid-feed still builds one.

`LargeRandomTable` keeps real Adj-RIB-Outs through feeds that are overtaken by changes, new views, backlogs and copies.
160 seeds, with 4,628 feeds, gave no duplicate, no needless withdrawal and no copy that differed.

## What went wrong

**A feed first overshot its limit** rather than split a bucket. The test of pacing failed at once: 10,002 prefixes where
2,000 were allowed. A paced feed now splits the last bucket of each slice, and so packs a little worse.

**We had blamed the sweep alone for churn that waits.** But a host gives its whole share of the recovery budget to its
smallest table, so the others could send nothing at all, however urgent. Now, for each 1,000 prefixes that it sends, one
of the others may send a trickle of 64. With five full tables restarted on one host under churn, one run each, with the
new feed in both:

| route delay over the 42 s after the crash, ms | at 86% | 88% | 92% | 94% | 99% | longest stale route, s |
| --- | --- | --- | --- | --- | --- | --- |
| smallest first | 6 | 2,883 | 7,077 | 9,961 | 20,971 | 27 |
| with the trickle | 5 | 7 | 17 | 2,490 | 20,971 | 27 |

**The tail is still there.** Two kinds of change still wait, though their shares were not measured. One made before the
feed began is just part of the table. And the withdrawal of a prefix that has not been fed is not sent, since we cannot
know that the peer kept it; End-of-RIB removes it. In one run of `crash-80-no-copy.yaml`, which passed, churn took 1.2 s
at 99% and 58 s at worst, which is as long as the recovery.

We left it so. The wait ends at End-of-RIB, which a timer sends 110 s after the fault at the latest, so the promise
holds (`LeavesNoRouteBehindThatIsWithdrawnDuringAFeedTooSlowToFinish`). Sending such withdrawals on the chance that the
peer has the route would shorten some waits but not the longest: of a route withdrawn while no sandbox was listening we
never hear at all. That was argued, not tried.
