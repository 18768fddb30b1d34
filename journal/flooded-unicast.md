# A switch that floods unicast, while the gate moves

After a gate moves, the old one relays what still reaches it, for up to 10 s. It leaves out broadcasts, as the new gate has its own
copy of those. It cannot tell a flooded unicast frame from one that was sent to it alone: they are the same datagram.

We had assumed that "flooded copies count only at the gate" covered this. `tests/interop/test_traffic.py` showed otherwise. With a Linux
switch and 20 gate moves in 4 s (one run):

| switch | pings lost | answered twice |
| --- | --- | --- |
| learns, as VXLAN does by default | 0 | 0 |
| `nolearning` | 0 | 187 of 219 |

A switch that learns floods unicast only once it has forgotten the sandbox, and learns again from the next frame back. So the second row
is a switch set up against our instructions. It is **not fixed**; its test is marked as an expected failure, and the
[page on attaching a router](../docs/attaching-a-router.md) warns of it. These remedies were argued, and none was built:

- **The new gate drops a frame whose twin came the other way.** Traffic generators and BFD send identical frames. From a switch that
  learns, the last relayed one and the first direct one would be taken for twins. That turns duplicates from a wrong setup into loss from a right one.
- **The same, but keep the twin, and let it go late unless the relayed stream goes on.** Exact, at the price of a hash for every frame after
  every gate move, and one more queue at the gate.
- **The new gate tells the old one which switches it hears directly.** No loss, and duplicates for one round trip instead of 10 s. It needs a
  new signal between gates. This is the one to build if such switches turn out to exist.
