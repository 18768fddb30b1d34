# Reserves stay, but only where the gate has no table

Topic: failures. A customer whose gate forwards by a table has no reserve. Reserves were not deleted, because under `forwarding: host` packets are lost without them.

This was [removed later](hosts-take-whole-frames.md).

## The problem

A reserve is a third copy of a sandbox, whose routes forward when owner and shadow are lost together. The table at the gate does the same, sooner and in less memory.
So could the code go?

## Measured

One customer with 200,000 routes and 2,000 packets/s, on four hosts. Either its two hosts are killed, or all four, which leaves no reserve. One run each, on a busy machine.

| `forwarding` | what is left | packets lost | longest stall | bytes a route |
| --- | --- | --- | --- | --- |
| `host` | a reserve | 0 | 244 ms | 280 |
| `host` | nothing | 1,113 | 346 ms | 272 |
| `gate` | the table, and two hosts | 0 | 10 ms | 215 |
| `gate` | the table | 0 | 67 ms | 219 |

## Decided

Deleting reserves would break the promise that the last routes keep forwarding, for a site that chooses `forwarding: host` and for a customer whose table does not fit at its gate.
The leader makes them for just those. The price is that the code stays, and that few sites will run it; `LostHosts` in `tests/sim/lost_hosts_test.cc` does.
