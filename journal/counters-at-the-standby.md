# The standby keeps a copy of the gate's counters

Topic: packets. A gate copies its counters to its standby every 0.4 s, and shows only figures that the standby has. Counters belong to a circuit's name, and outlive it by an hour.

## The problem

Billed packets cannot be replaced. [A gate's loss](bugs/lost-gate-loses-seconds-of-billing.md) cost up to 5 s of them, and all since the last reading if no leader heard it.
[A change of config](bugs/config-change-loses-billed-packets.md) cost up to a scrape's interval.

The hard part is that Prometheus takes a counter that falls for one that has started again, and bills its whole value once more.
So a successor must never go on from less than a client has seen. [That had ruled the standby out](bugs/gates-crash-loses-billed-bytes.md) before.

## Who keeps the copy

| option | result |
| --- | --- |
| The leader reads every 0.5 s | Not built. It does nothing with no leader, and by the figures for one reading would take a tenth of the leader's thread. |
| The standby, with no acknowledgement | Not built. One lost datagram between a reading and a crash would bill a circuit's whole past again. |
| Readings come from the last acknowledged copy | Not built. `perch show circuits` would lag by 0.4 s, and freeze while a standby is cut off. |
| **A reading sends a copy, and waits for its acknowledgement** | Chosen. A page of a scrape takes one more round trip. |

A standby that is cut off can stay in its term for good, if there is no other. So the promise to wait is a lease; `io/counting/counter_copy.h` has its rules.
Once it has run out, [the leader stores what it shows](bugs/unheard-gate-and-leader-lose-the-counts.md).
The copy, a former gate's final counts and the leader's last reading are all lower bounds of the same counters. The successor takes the highest, and adds only counts of terms that none of them covers.

The leader's reading every 5 s stays. It is all that is left when gate and standby go together.

## Cost

A round has only the circuits that have changed since an acknowledged one, and the standby stores them unparsed. Customers take turns in eight groups.
For 417 customers whose 30 circuits all change, that is 31,000 circuits and 1,040 rounds a second, each way. The time that takes was not measured.

The copy travels in the record `flooding`, with no port. A node of 0.2.1 takes that for news of a switch that does not exist, whereas a new kind of record would cost it the rest of the bundle.
It acknowledges nothing, so its gate is not bound, and sends the copy to the leader too.
