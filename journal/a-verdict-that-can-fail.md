# A verdict that can fail

Topic: testing. One unexcused packet fails a run, a protected customer must ride out the loss of a node, and Perch reports a copy that diverged.

**Problem.** Nine faults were planted in Perch, and the lab's verdict, with no `expect`, caught four. It passed 5% steady
loss, a reset at every failover, an acknowledgement before the commit, and a journal that lost inputs. Each had its own
cause, and none was a missing measurement: the figures showed the loss and the resets all along.
[Judging a run](judging-a-run.md) tells how the verdict stood before. The options below were argued, unless a figure is
given.

## Lost packets

Outside moves and faults the verdict asked only that no gap be longer than a move's 50 ms. Steady loss has no gaps.

| option | against it |
| --- | --- |
| allow a small share, such as 0.01% | no promise gives that figure, and one dropped frame in each handover would stay under it |
| allow what the lab's own sockets dropped | a busy lab would hide as many of Perch's losses |
| allow none | a starved machine can fail a run |

We allow none. The violation says when the lab's sockets dropped anything, and the summary says when nodes waited for a
core. We expected stray losses in correct runs, at the end of the load or at a deletion, and found none in the 13 test
files or in 24 random scenarios, on a machine with twice as many runnable processes as cores.

Two excuses were wider than their cause. A promotion counted as a planned move, and so had 50 ms. And any partition that
parted two of a customer's nodes excused it, even its owner from its routers, which never talk. Now only a cut of one of
the gate's links does.

## Resets at a failover

A fault on the owner excused everything until the customer was well again, so a shadow that never worked looked like one
that did. Promise 4 has a condition, "if the shadow was in step", and the API states it as `protected`. The verdict now
holds Perch to its own word: if the last placement said so, and the fault took one node, and no other fault was on the
rest, then no reset is excused, and loss only for 2 s. A Perch that never said `protected` would escape this, but would
never reach time 0.

A shadow can fall behind between its last report and the crash. We count that as broken too. An operator cannot tell the
difference either.

## While the controllers are silent

The lab learns from the API that a customer is served again, so an excuse lasted as long as the silence: 130 s in
`partition.yaml`. A failover needs no controller, so its 2 s hold regardless. For other faults the customer's own packets
now stand in for the API: a second without a loss ends the excuse.

That opened a hole the other way. After a promotion that nobody saw, the last known shadow is the owner, and its death
had been covered only by the first fault's endless excuse. A fault that follows an unseen failover now counts if it hits
any of the customer's nodes.

## A lost change that a later one covers

Each change replaces a customer's whole config, so the next one repairs whatever was lost, and Perch may rightly skip a
change that is replaced at once.

| option | against it |
| --- | --- |
| wait for each change's effect before the next to that customer | the rate falls to nothing in just the partitions where changes should pile up |
| read the config back before each change | twice the requests |
| ask for the `diff` with each change, which shows what it replaced | a repeated request's answer has none; a change that is stored but never applied passes |
| fail a change that stood for 5 s, with no fault near, and was never seen | blind when changes come faster |

We took the last two, as each sees what the other cannot. Revisions are checked beside them: none twice, and none below
one that was acknowledged before the request.

The 5 s rule was wrong at first. On a starved machine it called 20 changes lost in `controllers.yaml`, all of the
900,000-route customers. Every fourth change edits a policy, and the marker route shows the new community only when the
walk of the table has reached it. Until then the marker is announced with the old one, which the lab did not count as
seen. Six such customers on one host showed it again (1 of 150 changes, with an effect after 8.4 s), and none once any
announcement of the marker counted.

## A copy that diverged

The peers cannot see this: the host logs an error and copies again, and only a crash in between would show. So Perch has
to say it. A count in each replica's report would be lost with the replica, and be counted again or not at all by a new
leader. Each host now reports one count for the life of its process, and the leader stores how much of it is in the
site's total, in the same transaction. It is lost only if the host dies before any leader has heard it.

## Left as it was

- A killed or paused reflector excuses all its site's customers for as long as it is down, though the other should carry
  them.
- A gate without a standby is excused until the controllers have replaced it, however long that takes.
- A node with `loss` excuses any amount of loss through it, not only its percentage.
