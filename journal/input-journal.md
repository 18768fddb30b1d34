# The journal holds inputs, not changes of state

Topic: ownership. A shadow replays the owner's inputs, not its changes of state.

## The problem

A shadow must be able to take over a sandbox's TCP connections at any moment, so it needs all that the owner has:
routes, what each peer was told, buffers, sequence numbers and timers. A move needs the same for its target. What does
the owner send them?

## The options

1. **Changes of state.** Every structure reports its own changes, and the follower applies them.
2. **Inputs.** The control plane is a deterministic state machine. The owner sends what happened to it (control frames,
   config, polls, slices of work, each with its time) and the follower runs the same code.

We chose inputs **by argument, and built only that**. No feature can forget to replicate itself, as there is no
replication code to forget. And the journal is about the bytes received, where a state journal would carry a fanned-out
table once for each send buffer.

The price: a shadow repeats the owner's BGP work; two releases must behave alike to follow each other; and an input that
crashes the owner crashes the shadow too. The second is checked, not trusted. Each batch ends with a digest of every
frame sent, and a follower that differs may only restart gracefully.

## Measured afterwards

`build/bin/sandbox_bench`, one run, on a shared machine with a load of 60 on 32 cores. Times are CPU time.

| | |
| --- | --- |
| 200,000 routes in from 20 peers and out to all of them: frames received | 1.62 MB |
| frames sent | 22.4 MB |
| journal | 1.99 MB, 10 bytes a route |
| replay | 308 ms, 1.5 µs a route |
| a copy of the result | 0.66 MB; 5 ms to send, 17 ms to receive |
| idle, 31 sessions with a 9 s hold time: journal | 2.6 kB/s |
| replay | 21 µs a second |

The journal is 1.2 times what came in and a tenth of what went out. A state journal that carried the send buffers would
be at least the 22 MB; that is inferred, not measured. These routes are consecutive and share few attributes, which
flatters the bytes and the copy.

Copying the table costs about a fourteenth of replaying how it came to be. So a follower that is far behind should be
copied again, not caught up.

## What stays out of the journal

Data packets: at 2 million a second they could not be in it. So the data plane may not change journalled state, which
has three consequences.

- A packet to an unresolved neighbour cannot start ARP. It raises a rate-limited input, "resolve this", and waits
  outside the journal.
- Neighbour entries cannot age by use, as use is not journalled. All are refreshed for as long as they answer, and the
  table is bounded.
- Counters and policers travel beside the journal now and then. They choose which frames become inputs, and do nothing
  else to the control plane.

## How we know that it is deterministic

`tests/sandbox/move_test.cc` runs one VPN twice from a seed, with loss, reordering, BFD, MD5 and config changes. In one
run three of the routers are copied and handed over again and again. Every frame on every wire must be the same, byte
for byte and at the same time. It passed 400 seeds; six run with the tests. To see that it can fail we left one field
out of the copy, three times (a count of announcements, BFD's poll flag, BGP's turn among writers). It failed each time.

## What we got wrong

We took a copy that decodes to be a copy that is safe. Within minutes, fuzzing edited chunks found four ways to end the
receiving process: a buffer size that broke an invariant at the next connection, a peer that the table did not have, and
two times that overflowed. Those are now refused or harmless. But no check on values can find a flipped bit in a prefix,
so chunks and batches also end in a hash.
