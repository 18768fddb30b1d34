# Testing the paths to the switches

Topic: failures. Every I/O node probes a few routers behind each switch, and "reached" and "lost" have a gap between them.

## The problem

An I/O node that had lost its uplink, but still heard its hosts and the controllers, was never replaced. `perch status`
said healthy, and drains and balancing moved more customers onto it, as it was the least loaded.
`scenarios/gate-uplink.yaml` had 118 resets and 148,066 lost packets in its first 29 s, and was still losing.

## What to ask, and whom

All of these were argued, and only the last was built.

| | |
| --- | --- |
| Count the frames that arrive from a switch | It says nothing of the way out, nor of a node that has no customer there, which is the one that a drain chooses. |
| Ping the switch's underlay address | It passes a firewall on UDP 4789, and a switch that lacks the node in its flood list. |
| BFD for VXLAN (RFC 8971) | The right tool, but the kernel's VXLAN does not answer it. |
| Probe every circuit | 19,000 circuits at 20 a second. |
| **Probe four routers behind each switch** | ARP and neighbour solicitations are answered by every router, with no config. |

The four are of different customers, and the leader names the same four to every node. So a dead router looks the same to
all, and no one customer can make a node look bad by answering the others only. An IPv6 probe comes from a link-local address
and not from `::`, since the answer to that would be flooded, and a router that is starting would take it for a duplicate.

## Two answers were not enough

The rule is that a gate gives way to a node that reaches more. With only "reached" and "not reached", a switch that dies is
lost by one node up to 50 ms before the next, and in that time the rule moves every customer; the same happens when it returns.
So a path stops being `up` after 6 unanswered retries, but is `down` only after 17, and needs 1 s of replies to be `up` again.
A `static_assert` holds the gap open. The leader sees reports that are up to 0.5 s old, so it waits that long.

Counting retries in place of timing them made the node's own stalls a matter of no code at all.

## Measured

- In virtual time a lost path is known within 225 ms at every phase, and an hour of 5% loss each way changes no state
  (`tests/io/reachability_test.cc`).
- With the leader alone acting on it, `gate-uplink.yaml` has a gap of 764 ms and 21 resets, all at the cut. Its drains lose
  nothing. With the standby gate, which needs no leader, the gap was 197 ms and no session was reset (one run of each, on
  a busy machine).
- The cost to a node with thousands of switches has not been measured.

## Wrong guesses

- We took "the most that any router answers" to be safe from one bad router. But one customer's router could be the only
  one alive, or the only one probed above 1,500 bytes, and then set the MTU of every customer on the switch: 1,312 bytes on a
  path of 9,000, in `tests/io/reachability_test.cc`. Worse, a router that had missed two probes was not asked again while
  another answered. Now a limit needs a second customer or the core to confirm it, and silent routers are asked while one
  falls short. The price is that a narrow path is not found while the probed routers of only one affected customer are alive.
  A limit for each customer would avoid that, but needs a probe for each customer.
- Four routers of different customers did not keep one customer from making a node look bad: the other three could be dead,
  and the leader replaced them only when no node had an answer. By ignoring one node's probes, that customer moved every gate
  of the switch off the node (`tests/sim/paths_test.cc`). Replacing silent routers is not enough, as it takes seconds and a
  leader, and the attack takes 225 ms. Replacing them whenever a node says `down` would, during a real fault, swap the only
  live routers for dead ones. So one customer's answers now count for that customer alone, and the leader looks for a second
  while it keeps the first. The price is that the other customers have no test of that switch until it finds one.
- We first meant to bar every node that had not passed the test. But a node that has just been patched has not passed for
  some 150 ms, and a drain in that time would have been called blocked. Now only a node that has *failed* is barred; one that
  is untested is chosen last, and the handover waits for its result.
- A switch that answers no node was to be a fault. But where a customer's router is its own switch, that is so from the
  day of the config until the router is installed. It is a fault only once it has answered.
- A path that was `recovering` counted toward the leader's 0.5 s. Behind a slow link with a full queue, replies
  came late enough for paths to go `down` for a moment. One node's hold-down then outlasted the other's, and a move to it
  was called off. Now only time spent `down` counts, and the move waits.
- A simulator test cut one gate from the routers and expected BFD to fail slowly. The customer now moved away in the middle
  of it. The test cuts every I/O node now.
