# Every customer has a table at its gate

Topic: failures. A table that outgrows the kernel's block goes on in user space, and under `forwarding: host` the gate keeps a table for the time when no owner is heard.

## The problem

Reserves, stand-ins and parking were each kept for one reason: a gate may have no table. They still left three holes, [G310](bugs/hosts-lost-without-a-table.md),
[KN78](bugs/static-route-waits-for-bfd.md) and [ZC3](bugs/no-table-no-bfd-grace.md). A table takes 7.5 bytes a route, so it is cheaper to remove that reason.

## Under `forwarding: host`

The owner publishes and the gate takes a lease, as in any site. The gate leaves packets to the owner while that is heard, is not recovering, and has swept the last routes.
During a handover it keeps to the path that it had, so frames are still held for a planned move. The cost is the table's memory, and that a gate's failover waits out its lease: 77 ms in place of 50.

## When the kernel has no room

| option | |
| --- | --- |
| A second `Fib` in user space | Leases, counters, MTUs and the batch of packets would each come twice, and the kernel would not know the customer's circuits, so could not share its time fairly. |
| Drop the table, and have it sent again into user space | An overlay that overflows would lose the last routes, just when nobody else has them. |
| **Go on behind the block** | Records name each other by offset, so anonymous memory behind the kernel's block serves as it is. The customer leaves the kernel before its first such record is written, and no entry is lost. |

The part that stays in the block is of no use there, and each such table would keep half of what was free. So once it is complete, and its owner is heard and has no last routes
to sweep, it is sent again, wholly into user space, and swapped in. It returns in the same way when three times its size, and a quarter of the block, are free. At first it was [dropped beforehand](bugs/reloading-table-has-no-last-routes.md).

## What is left

User space has a quarter of the machine's memory, and 3 GB at most. Circuits and ACLs must fit in the block, as the kernel finds a frame's customer by them; tables leave them an eighth of it.
Beyond either bound a customer has no table, and the status says `tables_full`.
