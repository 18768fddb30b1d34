# Going on after etcd has lost writes

Topic: controllers. When etcd loses writes, all numbers skip ahead, and lost terms are taken back from their gates.

**Problem.** Hosts and gates ignore a revision, a term or a leader that is not later than the one they have. That is what
makes late messages harmless. But after the sole-survivor step etcd counted again from where its one disk had stopped, so
acknowledged changes were never applied. The status called them in effect, because the owner's revision was "at least" the
stored one.

We expected to mend two counters. Writing `tests/sim/lost_writes_test.cc` showed six faults:

| what went back | what followed |
| --- | --- |
| the revision | changes were ignored, and shown as in effect |
| the term | the leader knew a term that was over, and not the one that was running |
| the leader's generation | every node ignored the leader |
| the last customer id | a new customer got the id of one that nodes still held |
| a deletion | the customer's hosts had left all its terms for ever |
| everything, on empty disks | the leader knew none of the running customers, so it had them deleted before anyone could restore |

## Options

All were argued; only the last was built.

| option | why not |
| --- | --- |
| Go on from the highest number that the nodes report | A node that is cut off may hold a higher one, or the same one with other content. |
| Nodes start afresh when the leader's lineage changes | Simple and safe, but the loss of a few writes then resets every session of the site. |
| Take the numbers from the wall clock | It would be the only place where safety rests on a clock. |
| Pair every number with a lineage | Every comparison in hosts, gates and saved state would change. |
| **Skip ahead by more than any history can have used** | Chosen. etcd's own `--bump-revision` does the same. |

## How it works

The *era* is the leader's generation divided by a million. To begin one, a leader resigns and leaves the next million in
the leader key. That write is a compare-and-set, so a leader that has only been deposed, and for that reason sees higher
numbers, cannot begin an era by mistake. It does so when it finds any of these:

- the key `history-lost`, which a sole survivor writes before its store opens. This is what covers nodes that are cut off;
- a node with a generation, revision, term or customer id that etcd does not know. This covers an operator who set etcd back
  and did not say so, and empty disks. Each era also has a random id, which nodes echo, so an era that was itself lost is not
  taken for the one that now has its number. A machine's word begins one era, at most 8 ahead, until the operator next
  begins one;
- a backup that is later than the site.

Its successor raises the site's revision to the era's first, which sends all config again, so what runs is what is stored.

**Higher epochs are not enough.** A new term waits only for the earlier terms that it lists, and a lost term is in no list.
It would run on beside the new one. But no term can start unless its gate holds it. So gates report their terms, the leader
stores those that it lacked, and it makes no new term until every I/O node has reported or is proven gone. One silent I/O
node thus stops all repairs until it is fenced. We accepted that, since an operator is at work anyway, and the status gives
the command. Hosts' word is not taken for terms: a stolen host's key could then claim any customer.

The list of I/O nodes to wait for is stored. It has those in etcd, those in the backup, and those in the terms of any host
or gate that is heard. It ends for a node when a process at its address runs the stored config, or when it is fenced in this era.

A backup holds the customers' ids, and a restore to a blank site keeps them. It then goes on as from an old disk.

In the simulator the loss of three changes and two moves, and a restore to empty disks, each cost no packet and no session.
Eight of that file's nine tests fail without this change; the ninth is of rollbacks across the gap in the numbers.

## Limits

- An I/O node that neither etcd, the backup nor any node that is heard names cannot be waited for. So
  [every node keeps their roster](bugs/restore-misses-a-new-gate.md).
- Epochs have 32 bits, which gives 428 eras of five million terms for each customer. Customer ids skip only 10,000 past the
  highest that etcd or any reporting node knows.
- A customer that returns to older config does so although an owner had acted on newer. Promise 1 is for a minority of disks.
