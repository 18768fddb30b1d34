# Checkpoints between builds

Topic: operating. A follower of another build than its owner's is sent checkpoints, which are the changed routes and a tagged snapshot of the rest, in place of the journal. So any two hosts can be a pair, and an upgrade needs no rule in the planner or in the ownership protocol.

**The problem.** The journal holds inputs, so two builds had to behave alike to the byte. From d166386 to a1e777d the only way was to stop the
site and restore it, which reset every session. Operators drain in order to upgrade, and Perch could not upgrade itself.

## Options

The first three were argued and not built.

- *Make every change of behaviour conditional on the format.* No new mechanism, but each release would carry the last one's BGP, and one missed
  condition leaves customers unprotected. A bug could not even be fixed until the whole site had the fix.
- *Move by state once, at the marker, and move owner and shadow together.* This was the plan. It needs a planner that never pairs builds, a term that
  changes two seats at once, and waves ordered so that a pair of the new build exists. It also has no answer for three hosts: with one upgraded and the
  next drained, the two that are left differ, and their customers have no shadow. Every repair path would have had to know the rule too, just when a rack is lost and choice is scarcest.
  And a handover that is called off, which is routine on a busy host, would have spent its copy.
- *Keep the last checkpoint unread until it is needed.* Cheap for the follower, but a refusal would show only at the promotion, and the shadow could not stand in.
- **Replicate by state for as long as the builds differ.** If the state can be sent once at the marker, it can be sent whenever a segment waits for the shadow.
  Rule 5 asks only that the shadow has reached a position, not how it got there. So the Spin model, the gate, the planner and `perch patch` stay as they were. We took this.

## How it is kept cheap

- **Routes:** the sender of a copy already notes each prefix that changes behind its walk. A checkpoint is that sender with no walk.
- **Long buffers** (TCP's, and the pages of a border's RIB) are copied on write, so a buffer that the writer still holds has not changed. They are named by hashes of their
  content and not by their places in the last snapshot, because after a handover the new owner and the shadow have the same bytes, but no last snapshot in common.
- **Config and policies** go only when they change.
- **Pace:** one checkpoint is written when a follower has applied the last, so busy hosts write fewer. Inputs that no segment waits for, which are mostly BFD's, share one in 100 ms.
  A host's snapshots together get a tenth of its time, unless a segment would then wait over 100 ms.
- **The follower rebuilds everything but the table** from each snapshot, as at the end of a copy. Loading in place would be quicker, but every class would need to get
  its derived state right a second way, and only upgrades would test that.

## What was measured

`sandbox_bench checkpoints`, CPU time, one run on a shared machine:

| sandbox | a checkpoint | to write | to apply |
| --- | --- | --- | --- |
| 5 sessions, idle | 5.5 kB | 35 µs | 44 µs |
| 31 sessions, idle | 28 kB | 208 µs | 247 µs |
| 20 sessions and 200,000 routes, idle | 18 kB | 80 µs | 100 µs |
| the same while it learns them, every 2 ms | 67 kB | 262 µs | 309 µs |

So the cost follows the sessions and not the table. Replay of the second row takes 33 µs a second, which is why hosts of one build still replay.

In the lab, 41 customers with 1,206 sessions and 1,000 changes a second ran on four hosts, two of them of the other build, and one host was drained. All shared four cores of a busy
machine, so times are rough. No run lost a packet or a session.

| run | hosts' CPU | a change of route, at 99% | first tables |
| --- | --- | --- | --- |
| one build | 14.8 s; 19.2 s when the machine was busier | 6 ms; 35 ms | 2.1 s; 6.0 s |
| two builds, each customer paced by itself | 34.2 s | 82 ms | 9.9 s |
| two builds, one pace for the host (both on the busier machine) | 31.0 s; 28.1 s | 172 ms; 442 ms | 8.8 s |

The shared pace gains little with ten customers to a host, and costs delay. We kept it for hosts with a hundred, where each could otherwise claim a third of a core. That is argued, not measured.
The profile is flat: saving and loading byte by byte are its largest parts. The next step would be to leave out the sessions that no input has touched, which needs a mark on each peer.

In the simulator the other build puts a KEEPALIVE in front of all that it writes. With its name disguised its copies diverge at once. Named truly, over 1,000 seeds of
`--two-builds` passed, with and without borders.

## What we had overlooked

- A new owner brings a shadow up to date from its tail of the journal. Between builds it has none, so a shadow that was one batch short of the marker would need a whole
  copy, unprotected. The old owner therefore passes the marker on only when the next shadow has acknowledged the last batch. That adds one round trip, only between builds.
- A follower asks again at each new epoch, and drops what was on its way. Checkpoints for each follower by itself would then cost a copy at every move of a gate. Hence one log with a tail, as for batches.
- Policies, prefix lists and export views are known by digests of their positional form, which one new field changes. A copy also ended with the sum of the table's
  memory, which depends on `sizeof`. Either would have made every copy between two real releases "malformed". The stream now carries the sender's digests as mere names, and the sum is gone.
- A copy that has come through another build may differ from the owner's in a field that was left out. So such a follower is no source for copies.

## Which fields may be overlooked

etcd's records and messages skip unknown fields unless the writer marks them. For live state that default is wrong: a contributor who forgets the mark loses a session's state in silence.
So the writer marks every field that is not blank as critical, with one bit of its key, and the reader refuses such a field by its number and its structure's name. The writer must do it, since without the
type a reader cannot tell a structure of zeros from a list with one zero. A field that may be lost says so.

## Costs

With a tag on every field a border's snapshot took 1,065 bytes a client, over its test's bound of 1,000. So zeros are now left out, and `kNever` is saved as one. The sizes above are from before that.

A promoted shadow of another build does not know which forwarding entries changed before its last checkpoint, so it sends the gate a whole table; the gate forwards meanwhile.
A customer whose hosts differ has no reserve. A checkpoint is applied in one step, so its size is bounded by the 40 ms of routing that an owner may run ahead.

## Between real commits

`scripts/upgrade` passed between two neighbouring builds, of which the later had a new field in BGP's history of sessions and another rule for transit: every role both ways, a host
killed in each direction, 5,487 pings and no reset. The longest handover took 9.7 ms. Those two send the same bytes on the wire; the same run passed with the build whose KEEPALIVEs differ.
That history had to be made advisory for it. The golden files also caught, in their first hour, a number that had been put into the middle of a path's record, which has no tags for the sake of speed.
