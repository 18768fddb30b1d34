# Clearing and disabling

Topic: operating. A clear is a numbered input of the sandbox's journal, which the leader offers to each owner in turn. Disabling a peer or a circuit is a revision of the config that an operator may make.

## The problem

Nobody could reset a session. An operator's token cannot apply config, so the night shift could not even let back a router that had tripped its prefix limit.

## Clear

It goes to the owner as a query does. But three things differ from a query.

**It is not idempotent.** Clients retry whatever goes unanswered, and a second hard clear would reset a session that has just come back.

| option | why not |
| --- | --- |
| a receipt in etcd before the owner is asked | A leader that dies between the two leaves a receipt for a clear that never happened. |
| a receipt after the owner's answer, alone | One that dies between those two clears twice. |
| a counter in the config, which the sandbox compares | Each clear would be a revision, and a rollback would clear again. |
| **a number that the sandbox remembers, and then a receipt** | chosen |

The number comes from the ticket, so it is the same at any leader. The sandbox keeps the last 64 with their results. The receipt covers a sandbox that has since lost both copies, and voids old tickets.
One case is left: the answer is lost, then both copies are, and the retry resets the new sandbox's session.

**It must be audited.** The record is committed first, and only then is the owner asked. The other order could lose the record with the leader. This order can record a clear that never happened, or a retried one twice, which is the lesser harm.

**Its answer waits for the shadow.** At first the owner answered at once, and a crash in the next milliseconds undid a clear that the operator had been told was done. The answer now leaves when a TCP segment of the same batch would.

The first version answered "the customer is moving; try again". Since a repeat is harmless, the leader now passes the command to the next owner itself, as it does a question to a gate that moves.

## Disable

As a flag in the sandbox it would need no revision, but the loss of both copies would enable the peer again, in the middle of whatever made the operator disable it. So it is config, and the request can change nothing else.

A circuit could be shut in two ways. A flag would have to be heeded by the gate's tables, the kernel's programs, both paths of the host, ARP, BFD, and connected and static routes, and would cost every packet a test.
Or nodes are simply not told of the circuit, whose removal all of those handle already. The second is 30 lines (`config/in_service.cc`). Its costs: the routers are told "peer de-configured" where a real link would just go down,
the circuit's counters start again, and the leader adds the missing rows to `show circuits` and `show peers`.

## Advertised routes

No Adj-RIB-Out is stored, so the view runs the export policy again, with the code of `perch explain`. A slice ends by the policy's estimated cost and not by rows, since a peer that is sent only a default route makes no rows at all.
A border has no policies, and asks the filter of the peer's subscription.
