# Revisions of the config

Topic: operating. A revision keeps what it replaced, and conflicts are judged customer by customer.

## What a revision keeps

A site has 2,500 customers, about 5 MB as stored, and most changes touch one. Three ways to go back were weighed, on
paper:

- etcd's own history. It is compacted after a minute, because the leader writes five times a second.
- A whole config for each revision: 100 would be 500 MB.
- **What each revision replaced**, written in the same transaction. Going back several merges them, the earliest first.

A new leader loads all of the state before it can act, so the history's size is time added to every change of leader.
That is why it is bounded in bytes as well as in number, and why what was replaced stays encoded until it is wanted.

## A large transaction cost the lead

Keeping what was replaced doubled the transaction. With 2,500 customers of 30 sessions, on a machine with a load
of 160 to 200 on 32 cores, changing them all failed three times out of three with "outcome unknown". In the one run that
was timed, the 10.7 MB transaction was cancelled after 1.5 s and the leader stepped down. The retries did no better.

Longer timeouts would also lengthen every real failover, and staging a change in parts needs a second state for every
customer. The records repeat themselves, so large ones are now compressed with zstd at level 1. Three runs of each, side
by side, at a load of 86 (`scripts/bench --only apply_2500_s`, with timers added):

| | plain | compressed |
| --- | --- | --- |
| creating 2,500: the transaction | 5.4 MB, 221 to 766 ms | 0.94 MB, 56 to 323 ms |
| changing them, or rolling that back | 10.7 MB, 155 to 857 ms | 1.1 MB, 40 to 161 ms |
| `perch apply`, creating | 3.5, 3.5, 5.1 s | 2.3, 4.8, 3.2 s |
| until all are in effect | 4.0, 7.4, 6.0 s | 3.2, 11.3, 4.8 s |
| `perch apply`, changing | 3.9, 4.4, 2.8 s | 2.0, 2.6, 2.2 s |
| the leader's thread, in CPU time | 120 to 240 ms | 130 to 282 ms |

Neither lost the lead at that load, and the higher one was not tried again. So the smaller transaction is measured, but
that it cures the failure is only likely. The leader's thread is still held for a quarter of a second, and was for
842 ms of real time once; at a second, another takes over. Slicing that is the next thing to do.

## A prefix list of 10,000 entries

It is 80 kB as stored, and a host handles it whole. `sandbox_bench prefix-list`, one run, in CPU time: decoding 0.5 ms,
configuring 3.2 ms, replaying 1.8 ms, and the first chunk of a copy 4.0 ms at both ends together. That is ten times
the usual slice, but far from the 100 ms at which a host is doubted, so it was left in one piece.

## Conflicts and retries

Comparing the site's revision would make any two edits conflict, even of different customers. So `based_on` is compared
with the revision of each thing that would change. A repeat changes nothing, and so does not conflict with itself.

That is not enough for a retry: if the answer is lost and someone else's change comes between, the retry undoes theirs,
or with `based_on` reports a conflict for a change that was stored. Each revision therefore keeps the id of its request.
That proved too little, and [tickets](late-retries.md) were added later.

## Confirming

A deadline by the wall clock would make a rollback depend on two machines' clocks agreeing, which nothing else in the
controller does. The leader writes the time left once a second instead, and its successor goes on from there: late by
the election, but never early.

Refusing only the edits that touch the same customers was the first plan. But another customer could take the VNI that
the unconfirmed change gave up, and the rollback would fail when it is most needed. All edits waited, until [each was tried against the way back](one-customers-rollback.md).

## What a backup needs

`perch get config` with passwords looked like enough. It is not: a customer's own route target follows from its id, ids
start at 1 in an empty site, and the first new customer after a restore could be given a restored one's target, and so
join its VPN. A backup carries the last id and each customer's own target.
