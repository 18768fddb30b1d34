# Parking stays, beside the gate's tables

Topic: packets. A packet that the gate forwards is not parked, but parking is kept: it is what lets a customer change between host and table with no loss, and a host crash with none.

This was [removed later](hosts-take-whole-frames.md).

With [tables at the gate](tables-at-the-gate.md), few packets visit a host, so we meant to delete [parking](parking.md), heads and recalls. `experiments/no_parking` turns them off.
One of three hosts was killed under `forwarding: host`, with 100 customers and 50,000 packets a second, in alternating runs on a shared machine:

| | packets lost | longest gap, ms | longest delay, ms |
| --- | --- | --- | --- |
| **parked** | 0, 0, 0 | none | 38, 48, 43 |
| not parked | 1,367, 1,454, 1,329 | 33, 33, 31 | 56, 42, 36 |

The lab's five promises held in all six runs, as none forbids a short loss in a crash. We kept parking all the same, for what has come to rest on it under `forwarding: gate` too:

- When a table comes into force, the gate takes back the frames that the host has not answered and forwards them first. Without that they would be overtaken, or the gate would have to wait for a host that may be dead.
- A lease can lapse for a moment while no host answers. What was sent to the host meanwhile is forwarded once the lease is back.
- A punted packet that waits for its neighbour survives its host's crash.

Heads alone could go, with every frame sent whole but still parked. That would delete recalls and splices. It was not tried again: [it cost](parking.md) a host a fifth of its rate
and more than doubled the bytes between nodes, which matters most when a customer falls back to its host.
