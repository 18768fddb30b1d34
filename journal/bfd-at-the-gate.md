# BFD ends at the gate

Topic: packets. A BFD session runs at the gate while it is Up, under the gate's lease, and the sandbox only shakes hands. So it costs the hosts nothing, and outlasts their stalls and their loss.

## The problem

Each exchange woke the gate twice, the owner twice and the shadow once, and was journalled: about 100 µs, against 19 in FRR's bfdd. So [a large site](large-site.md) never settled.
And since only the owner spoke, BFD's time bounded every handover and promotion. A stall of all hosts reset sessions ([PF4](bug-common-stall-resets-bfd-sessions.md)), a starved owner had to be replaced ([Z62](bug-lone-starved-node-is-replaced.md)),
a customer that crashed its host could not be made to wait ([M9](bug-crashes-reset-innocents.md)), and fast BFD could block a drain.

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

## What went

The gate's report of a handover that BFD had cut short, and the leader's two ways to blame a drain on it. The times that derive from BFD stay in `timing.h`, for a gate or an owner of 0.2.1 and for a gate that has no lease.

## A large site

The question for a machine of 32 quiet cores: does `large-site` now settle, is it patched with no reset, and at what packet rate does it lose nothing?
