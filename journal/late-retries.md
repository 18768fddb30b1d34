# Late retries

Topic: operating. Each change carries a number from the leader, so that a late repeat cannot undo a later change. A site takes one patch at a time.

**Problem.** Every change is declarative, and we took that to mean that repeating one is safe. The audit showed
otherwise: a try that a client had given up on arrived after its repeat and after the next change, and undid that. The
first answer was a `request_id` kept with the revision. It left out drains, moves, fences and deletes, an apply that
changed nothing, and a try whose command had ended with "outcome unknown" and been typed again, under a new id. A late
undrain is the worst of them: it refills a host that `perch drain` has called safe to switch off.

## Options

All were argued; only the last was built.

| option | why not |
| --- | --- |
| Remember the ids of all requests | Stops a duplicate, but not a first try that comes after a command typed again. And nothing says when an id may be forgotten. |
| A sequence number for each client | Each run of `perch` is a new client. |
| Deadlines by the client's clock | Nothing else in Perch compares two machines' clocks. |
| Each write names the revision that it saw | Nodes and moves have no revisions, and two operators on different customers must not conflict. |
| Tickets that die with their leader | Needs no storage. But a retry across an election needs a new ticket, and then can undo what came between. |
| **Tickets from the leader, and receipts in etcd** | One more round trip and one more small key for each change. |

A client fetches a *ticket* before each change, and sends it with every try. A ticket is the leader's generation and a
counter, so giving one out writes nothing. Each change leaves a *receipt* in etcd, which holds its ticket, its answer
and the things that it was about. A repeat finds its own receipt, and gets the same answer. A try that comes late finds
a later ticket on one of its things, and is refused. That is timestamp ordering, with the leader as the clock. Only
4,000 receipts are kept, and a ticket from before those is refused too, so forgetting errs on the safe side.

Two honest changes can cross, and the earlier ticket then loses. If none of its tries was in doubt the client takes a
new one, so people never see this.

A receipt goes into the change's transaction unless that is full. The answer waits for both, and is "unknown", not
"refused", if only the first went through.

`tests/controller/late_request_test.cc` plays eleven pairs of changes both ways, before and after an election.

## A change without a ticket

At first a ticket was optional, and a change without one counted as the latest whenever it arrived. That breaks the promise:
the change that it undoes was acknowledged to someone who did use a ticket.

| option | why not |
| --- | --- |
| Look whether the client's connection is still open | Its FIN can be as late as its request. |
| Date the request by the last exchange on its connection | Followers have no tickets to date it with, and an idle connection would lose to every change made meanwhile. |
| Answer 307, to the same URL with a new ticket | Built, and taken out again. |
| **Refuse it with 428** | Chosen, though every `curl` line needs a second one before it. |

Only a client that is still there follows a redirect, so the 307 was sound. But `curl -f` without `-L` then exits
with 0 and changes nothing. A patching script would take that for a drain, and switch a serving host off. A 428 makes it fail.

The simulator's operator sent none. In 1 seed of 100,000 (43581, `chaos`) a try waited in a paused follower, and stored
version 2 of a config over version 3. That was this bug, and it also meant that no
seed had ever tested tickets. The operator now follows the rules of `perch` (`tests/sim/client.cc`), and the checker is
unchanged. `tests/sim/late_request_test.cc` plays the story. The operator also sends changes without a ticket,
which would undo its own, and the run fails if one is accepted.

## What no design can promise

**That an acknowledged change is in effect.** Cut an owner off from the controllers. Promise 5 has it go on forwarding,
and it can hear of no change. So either it runs old config after an acknowledgement, or the acknowledgement waits for it.
The second is `perch apply --wait`. As the only kind it would not do: the change must be stored before any node acts on
it, so a client that was told nothing would have a stored change all the same, and could not tell it from a lost one.

**That a request with an unknown outcome has had its effect, or never will.** Whichever message is the last of a protocol
can be lost, and its sender cannot know (the two generals). What can be had is a way to settle it: repeat it with the
same ticket, or overtake it with a later change.

## One patch at a time

Drains are safe against each other, but two patches could each stop a controller. A patch must now claim the site, and
the leader grants one claim at a time. It is stored in etcd, because a patch restarts the leader too. Renewals are not
stored, nor audited, since they would push everything else out of the log; a new leader starts the 30 s afresh. The
claim's name comes from the boot id and the inode of the patch's log, which is locked. So `--resume` takes over a dead
patch's claim at once, and a live one's never.

Nothing can fence the operator's command, so [the claim waits for it](bugs/late-patch-command.md).

## A deposed leader's tokens

The audit also caught a leader that had just been replaced answering 401 to a token made by its successor. Answers
waited for proof of leadership, but the verdict on the token came before that, and `whoami` and `show` never waited. Now
a leader whose last commit is a second old proves itself before it looks at a token.
