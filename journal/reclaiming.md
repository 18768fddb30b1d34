# A silent host loses no packet

Topic: failures. A gate sends a stand-in the frames that a silent owner has not answered, so that a crash or a stall loses no packet.

This was [removed later](hosts-take-whole-frames.md).

## The problem

Four sites on 333 VMs [failed](scale-runs.md#four-sites): at least 60 customers lost everything for 50 to 186 ms, with no
fault anywhere near them. We had put that down to full machines, and left it untraced.

The report lists 60 of the gaps, and they come at five moments. Laid beside the gates' logs, each of those moments is 0.4 s
before a batch of promotions. So a host had been silent for 400 ms, once to all its gates and four times to one. For the
first 72 ms of that silence (30 ms at the default linger) its gate still sent it the customer's packets. Its answers came
after the promotion, and were rightly fenced off. The machine's stall had been turned into a crash, and a crash lost
what was in flight.

## The options

| | |
| --- | --- |
| Promote later | Argued. The silences ran to 1.2 s, and BFD allows 600 ms. |
| Let out the old owner's late data packets | Argued. It weakens the fence, and does nothing for a real crash. |
| Send every packet to both hosts | Argued. It doubles the hosts' work and the bytes between nodes. |
| **Send the stand-in what the owner has not answered** | The gate has those frames anyway, since [parking](parking.md). |

We call that *reclaiming*. Whenever a customer's data frames get a new target, the gate takes those behind the last answer out
of the lot and sends them there first. A frame leaves the lot once, so a late answer finds nothing and there is no duplicate.
Handovers, promotions and a stand-in's end all go through the same line of code, and only the gate had to change.

## The first version was not enough

It saved only the frames whose *head* had been sent. After a recall a customer's frames travelled whole and were not parked,
and so did all frames for a stand-in. We had thought that rare. But a killed host still lost a third of what it used to, and
on machines that we [slowed and stalled](../bench/slow_machine.py) on purpose the same gaps came back.

So frames that travel whole now stay parked too. Their head is the whole frame, and the host answers with whatever comes of it, or
with an empty splice. That needed [format 4](../docs/releases.md#formats).

One site at 2 million packets/s, on the same 85 one-core VMs, one run each:

| | before, ee01e91 | heads only, 609d4b8 | all frames, dd22e92 |
| --- | --- | --- | --- |
| lost when a host and the leader were killed | 6,369 | 2,266 | **0** |
| reordered in the whole run | 77,344 | 3,207 | **0** |
| with hosts 30% slower and seven stalls of 600 ms: lost, outside the 50 s after the kill | not run | 4,998 | **0** |
| the same: reordered | not run | 143,673 | **5** |
| CPU for a million packets, s: hosts | 2.90 | 2.87 | 3.10 |
| I/O nodes | 0.93 | 0.94 | 1.02 |

The columns differ in [other changes](patching-a-busy-site.md) too, which also made stand-ins rarer.

## What it costs, and what it does not do

- The last column took 8% more CPU than the one before. A whole frame is now copied into the lot as well, which may be why; one run
  each cannot say.
- The interruption is as long as it was. It is now a delay and not a loss, so `crash_gap_ms` takes the longer of the two.
- A stand-in keeps no packet for a next hop that is not resolved. Those were lost, and now [wait at the gate](bugs/stand-in-drops-first-packets.md).
- Counters and policers may see a packet at both hosts.
- A frame that found no room in the lot is lost as before, and so is one that waited there for over a second.

## All that comes of a frame

Only the first thing that came of a frame took its ticket. So an owner that woke could repeat the later fragments of a packet,
or a packet that it had kept for a neighbour. Those now name the ticket too, as *sequels*. The gate remembers the ranges of
tickets that it has reclaimed, and lets out no sequel of those. `AStalledOwnerAndItsStandInSendEachFragmentOnce` fails without
that check. A kept packet is tested only as far as that it names its ticket.

Two other ways were argued. To leave the frame parked until its last fragment has left fails if a reclaim falls between two
bundles, and would reclaim a kept packet although it was answered. To have the host refuse such a frame a second time, and
get it unparked, costs a recall for every long packet. A ticket means nothing to another gate, so a packet that is kept across
a change of gate leaves only if it was [granted](bugs/reclaimed-waiting-packet-leaves-twice.md).

## A bug that took 68,135 seeds

"Behind the last answer" was kept as the ticket that left the lot last. But the sweep for lost frames also takes frames out, and
so set it back. A handover just after a sweep then sent frames again that the network had lost a second earlier, out of order. The
simulator complained when one of them left by a route that had changed since. It is now the highest ticket that has left.

## Wrong guesses

- **That the gaps were queues overflowing on full machines.** Each was a promotion, and the logs that showed it had been there all along.
  Why those hosts fell silent we still do not know.
- **That reordering was the price of standing in.** It came of leaving the first packets with the owner.
- **That few frames travel whole.** With routes churning, a busy customer often has a packet for a withdrawn prefix.
