# A switch that floods unicast, while the gate moves

Topic: ownership. Every I/O node notes which switches flood, and a new gate drops second copies from those alone.

When a customer moves to another gate, the old gate relays to the new one what still reaches it, for up to 10 s. It
leaves out broadcasts, as the new gate has its own copy of those. It cannot tell a flooded unicast frame from one that
was sent to it alone: they are the same datagram.

We had assumed that "flooded copies count only at the gate" covered this. `tests/interop/test_traffic.py` showed
otherwise. With a Linux switch and 20 gate moves in 4 s (one run):

| switch | pings lost | answered twice |
| --- | --- | --- |
| learns, as VXLAN does by default | 0 | 0 |
| `nolearning` | 0 | 187 of 219 |

A switch that learns floods unicast only once it has forgotten the sandbox, and learns again from the next frame back.
So the second row is a switch set up against our instructions, and for a time we left it as a known fault.

## The first design

Of these, only the last was built.

- **The new gate tells the old one which switches it hears directly.** We had meant to build this. But it leaves
  duplicates for a round trip, and for all that was held during the handover, and it is a new signal, so a new format.
  It also loses frames from a switch that learns: "heard directly" is true of that too, while its last frames still wait
  in the old gate's socket.
- **Tell a flooder by the frames that reach the new gate before it has spoken.** Sound, but a switch with one packet a
  second sends none in those milliseconds.
- **Drop a frame if an identical one, its twin, has come the other way.** We had rejected this, since BFD and traffic
  generators send identical frames: the last relayed one and the first direct one would pass for twins.
- **The same, with two tests that tell a twin from a frame that was really sent twice**. First, if a
  frame comes twice by the same way, its sender repeats itself. Second, a flooding switch sends both copies at once. So
  if the direct copy of a relayed frame has not been read by the end of the next round of the event loop, there is none.
  A switch that learns cannot change over that quickly, as the sandbox must first announce itself through the new gate.

With it the same test has no packet lost or answered twice behind either switch, in 20 moves each. It costs a hash of
each of the customer's frames for 3 s after a gate starts or last hears a relay, and 1 MB an I/O node. That cost was not
timed.

## Why it failed on a busy machine

The test once had 2 duplicates. We logged each ping at both gates, and stopped the gates with SIGSTOP for 2 to 12 ms at a
time while they moved. With pings 10 ms apart and one gate stopped, 80 moves showed nothing. With pings 2 ms apart, 350 moves
gave 18 duplicates in 73,991 pings, 16 of them with both gates stopped. We read the logs of 17. There were three causes.

| duplicates | the log | the cause |
| --- | --- | --- |
| 10 | the old gate forwards a ping; the new gate opens, and reads the same ping within 1 ms | The new gate read the old one's answer from one socket while the copy still lay in the other. The filter never saw the first copy. |
| 6 | the direct copy passes, and then the relayed one | The table had one entry for each slot, and another frame had taken it. We logged slots for two of these: an IPv4 and an IPv6 ping had displaced each other. |
| 1 | the relayed copy passes, and the direct one 17 µs later | The direct copy came 173 µs after the old gate's, and so after "the next round". |

We had guessed the first and the third. Nobody had thought of the second, which needs no stall at all, only enough packets.

## The second design

The first design guessed, for each pair of equal frames, whether a switch had flooded one or a sender had sent two. The
second decides that for each switch, beforehand.

- **Every I/O node notes who floods** (`io/handover/flooding_switches.h`). A unicast frame for a customer that this node has not spoken
  for was flooded. We had rejected this for the few milliseconds of a move, but a node can listen all the time, even for
  customers that it does not hold. A sandbox asks each neighbour for its address every minute, so even an idle circuit shows it.
  A gate cannot see it, so it is told by the gate that it takes over from. Without that, a move back gave 100,081 duplicates.
- **A switch that learns is not filtered at all.** It loses no identical frame, and its frames are no longer hashed.
- **For one that floods, the filter counts** (`io/handover/duplicate_filter.h`). Each way brings each frame once, so a frame passes as
  often as the fullest way has brought it. Order, rounds and repeats do not matter, and the table is exact.
- **The new gate starts only when it has read past the old gate's last frame.** It waits 20 ms, and then until its outside socket
  has been empty. Until it starts, no switch can have learned it, so it may drop all that it reads.
- **A frame relayed for an earlier turn of this gate is dropped,** as the gate in between had its own copy.

Under the same stops of both gates, 250 moves now lost and duplicated none of 49,302 pings behind the flooding switch, and none of
48,546 behind one that learns (one run each). Each rule has a test in `tests/sim/stalled_move_test.cc` that fails without it.
The tour of three gates found one more fault: a gate that had forgotten its successor's term held flooded frames as its own.

Three other designs were argued and not built. If the old gate sent digests of what it forwards during a move, that would cover
only copies less late than the move is old, a few milliseconds. To drop a flooder's direct frames until the relay ends would lose
seconds of traffic from a switch that flooded once and then learned. Kernel timestamps would cost every packet of every customer.

## What no design can close

- **A copy that is late without bound.** The old gate forwards a frame, and its copy reaches the new gate at some later time. To
  know it then, the new gate must ask a node that remembers every frame of every customer for that long, or must not yet have
  started. Either way there is a bound. Ours is 20 ms in the network, and 400 ms in the socket.
- **A stream of identical frames from a flooder.** Two gates read the same stream with an unknown lag, and nothing in it marks
  the place where one stopped. Any choice repeats or skips the frames within that lag. We skip.
- **A switch that has shown nothing.** Equal frames by two ways are the same datagrams, whether it flooded one or learned
  between two. Only earlier frames tell, and without any we lose nothing, as switches are meant to learn.

**A trap.** If the customer moves back, a frame that this gate relayed can return to it, and would pass for a copy of
itself. So the hash is salted anew each time that a node becomes the gate.

## Order

The two ways also differ in length, so a direct frame can overtake a relayed one. On one machine it did not happen (0 of
405,000 packets in 8 moves), but with 3 ms between the gates, in virtual time, 49 packets of two moves were out of
order. Waiting for the relayed stream to fall quiet for a fixed time would be too long on a fast network and too short
behind a stalled gate. So the new gate pings the old one, along the way that relayed frames take. The ping is a `Yield`
signal that names no term, which every release answers at once. Direct packets wait until two answers in a row have come
with nothing relayed between them, or for 25 ms. That gave 0 (`tests/sim/gate_move_test.cc`), and costs each moved
customer two or three round trips of delay, once.
