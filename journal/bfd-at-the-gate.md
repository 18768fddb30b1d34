# BFD ends at the gate

Topic: packets. A BFD session runs at the gate while it is Up, under the gate's lease, and the sandbox only shakes hands. So it costs the hosts nothing, and outlasts their stalls and their loss.

## The problem

Each exchange woke the gate twice, the owner twice and the shadow once, and was journalled: about 100 µs, against 19 in FRR's bfdd. So [a large site](large-site.md) never settled.
And since only the owner spoke, BFD's time bounded every handover and promotion. A stall of all hosts reset sessions ([PF4](bugs/common-stall-resets-bfd-sessions.md)), a starved owner had to be replaced ([Z62](bugs/lone-starved-node-is-replaced.md)),
a customer that crashed its host could not be made to wait ([M9](bugs/crashes-reset-innocents.md)), and fast BFD could block a drain.

## The design

[The rules](../src/io/bfd/README.md) are beside the code. These choices were made on paper:

| question | chosen | the other way, and why not |
| --- | --- | --- |
| what the gate runs | the packet to send, the one to expect, and the two timers | A copy of the whole state machine. Two copies would change at once, and have to be merged. |
| how it gets there | a list of its own, by versions, beside the table's stream | In that stream. A new session would wait behind the walk of a full table, and a table that does not fit would take BFD with it. |
| the standby before Up | The owner gives the gate a change once the standby has it, and only the gate says Up. | To hold the sandbox's own Up back. That needs an input for each acknowledgement. |
| a gate with no lease | It asks the owner for each packet, and goes on listening. | To hand the sessions back to the sandbox. A lease can lapse for a millisecond, and each change of hands is a race over who minds the detection time. |
| a dead next hop with no host | It is taken out of each group of the last routes. | To remove the routes, as for a change of config. That would take a route's other next hops too. |

## What the model found

Both were in code that had been written beside it.

- **A serial number was used twice.** A promoted shadow that lagged counted on from its own copy, so its next session had the number of one that the lost owner had published. A timeout of that one then ended this one. Serials now start from the epoch.
- **A node became the gate again with the list of its last turn.** A planned move waited for a list that was whole in any epoch. It now waits for the present owner's.

It also refuted a rule that adopted a session with another discriminator only after a restart. To adopt it always is simpler, and holds.

## What an exchange costs

`scripts/bench --only bfd` has 480 sessions at 50 ms with FRR's bfdd, and takes the CPU time of all hosts and I/O nodes less that without BFD. All but the first of the last row alternated, on four cores of a machine with a load of 40 to 70.
The kernel charges a packet's way to whoever sent it, so bfdd pays for the gate's kernel program, and Perch for the way to bfdd's socket.

| | Perch, µs | bfdd in the same runs, µs | Perch over bfdd |
| --- | --- | --- | --- |
| 0.2.1 | 94, 81, 81, 85 | 91, 91, 89, 90 | 1.03, 0.89, 0.91, 0.94 |
| at the gate, all in user space | 32 | 73 | **0.44** |
| at the gate, received in the kernel | 2.3, 8.9, 7.6, 9.9, 8.6 | 91, 91, 75, 86, 90 | 0.03, 0.10, 0.10, 0.12, 0.10 |

The goal was a third. User space misses it, presumably since at 5,000 packets a second nearly each wakes the gate. One more run in user space was void, and its logs were lost before anybody saw why.
A customer's packets leave together on the node's beat, and by one source port, so sending needs no round of its own.

## The kernel answers while the thread is late

The kernel has no timer, but the peer's packet is one. To send every packet so, as xdp-bfd does, would lose ours with each of the peer's, so the kernel answers only when the thread is a quarter of an interval late.
With the thread kept from its core for 0.7 s, BIRD and FRR at 3 x 100 ms saw only Up, and no term changed. Without it, the customer failed over. That narrows [G413b](bugs/deputy-stops-for-the-fastest-bfd.md).
Hosts need no new word for it: they wait for a starved gate while the leases that they grant still run, and the deputy stops asking in time if any session needs the thread.

## Wrong guesses

Independent tests with BIRD found them all.

- **A timeout was taken for a router's death.** With no host, a router's hold timer runs out, and BIRD may then drop BFD without a word and go on forwarding. The gate cut it off. It now asks by ARP first, as the sandbox does.
- **An adopted session was taken to have outlived no reset.** BIRD without graceful restart drops it when the replacement connects, and its timeout then reset the new BGP session.
- **BFD was taken for all that a starved gate must keep up.** A customer with BFD and a hold time of 3 s had been saved by the failover too. It still fails over.
- **The kernel answered only the usual packet.** A router that changed its timers during the stall got no answer, and no failover came. The kernel now answers that packet too, and the router repeats its Poll.

## What is left

- A disabled next hop stays so until an owner is back. So with no host, a cut of over 3 s from a switch costs the routes by its routers that have BFD.
- A router that dies together with both hosts keeps its BGP last routes until the replacement gives it up, as before.
- [KN77b](bugs/standby-lacks-a-new-circuit.md) is a matter of config, and is untouched.

## What went

The gate's report of a handover that BFD had cut short, and the leader's two ways to blame a drain on it. The times that derive from BFD stay in `timing.h`, for a gate or an owner of 0.2.1 and for a gate that has no lease.

## A large site

The question for a machine of 32 quiet cores: does `large-site` now settle, is it patched with no reset, and at what packet rate does it lose nothing?

It was played once, with seed 83101 and a tenth of its packets, to which the lab's probes added about as many.

| | |
| --- | --- |
| 41,053 sessions were up after | 14.6 s, with no reset |
| 31.8 million routes had converged after | 55.7 s |
| until a rack was killed, at 150 s | no reset, and none of 256 million packets lost |
| racks patched by then | **2 of 5** |
| after that | **38,814 resets,** and it had not recovered in three minutes |

The patch was slow because of [LS1](bugs/slow-table-restarts-a-gates-move.md), which has been fixed since. So the rack was killed while another was being drained and a third had only just returned.
Two gates then dropped 40,000 to 150,000 datagrams a second, and one began to move tables out of its full kernel memory. BGP's hold timers ran out after 7 s, and BFD held for 20. Which overload came first was not traced.
So the second and third questions are still open.
