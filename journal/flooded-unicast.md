# A switch that floods unicast, while the gate moves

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

## Options

Only the last was built.

- **The new gate tells the old one which switches it hears directly.** We had meant to build this. But it leaves
  duplicates for a round trip, and for all that was held during the handover, and it is a new signal, so a new format.
  It also loses frames from a switch that learns: "heard directly" is true of that too, while its last frames still wait
  in the old gate's socket.
- **Tell a flooder by the frames that reach the new gate before it has spoken.** Sound, but a switch with one packet a
  second sends none in those milliseconds.
- **Drop a frame if an identical one, its twin, has come the other way.** We had rejected this, since BFD and traffic
  generators send identical frames: the last relayed one and the first direct one would pass for twins.
- **The same, with two tests that tell a twin from a frame that was really sent twice** (`io/twins.h`). First, if a
  frame comes twice by the same way, its sender repeats itself. Second, a flooding switch sends both copies at once. So
  if the direct copy of a relayed frame has not been read by the end of the next round of the event loop, there is none.
  A switch that learns cannot change over that quickly, as the sandbox must first announce itself through the new gate.

With it the same test has no packet lost or answered twice behind either switch, in 20 moves each. It costs a hash of
each of the customer's frames for 3 s after a gate starts or last hears a relay, and 1 MB an I/O node. That cost was not
timed.

## What is left

A flooder's repeated frames still pass twice. From a switch that learns, one frame can be lost: the first of its kind to
be relayed, if an identical one overtakes it. That needs an old gate that stalls for longer than the gap between them.
It was argued, not seen.

**A trap.** If the customer moves back, a frame that this gate relayed can return to it, and would pass for its own
twin. So the hash is salted anew each time that a node becomes the gate.

## Order

The two ways also differ in length, so a direct frame can overtake a relayed one. On one machine it did not happen (0 of
405,000 packets in 8 moves), but with 3 ms between the gates, in virtual time, 49 packets of two moves were out of
order. Waiting for the relayed stream to fall quiet for a fixed time would be too long on a fast network and too short
behind a stalled gate. So the new gate pings the old one, along the way that relayed frames take. The ping is a `Yield`
signal that names no term, which every release answers at once. Direct packets wait until two answers in a row have come
with nothing relayed between them, or for 25 ms. That gave 0 (`tests/sim/gate_move_test.cc`), and costs each moved
customer two or three round trips of delay, once.
