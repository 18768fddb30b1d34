# With owner and shadow lost together, nothing forwards until the leader has named a replacement

Bug T16. Fixed. Effect: routing.

**Found by** the audit.

**How it showed.** In an audit, all packets were lost for 2.6 s after both hosts had been killed. Hosts that fall silent are awaited for up to 4.5 s, and
with no leader the gap lasts. It is what [Q5](no-copy-drops-packets.md) has left where there is a reserve.

**Cause.** A gate lets out only the hosts of its term, which is promise 2, and only the leader makes terms. The leader first waits for the hosts to wake,
or to say whose fault their crash was.

**Tried.** A third copy to which the leader turned at once reset the sessions of hosts that had only stalled: seven cases of `StalledHostsThatWake` failed.
Until they wake, such hosts cannot be told from dead ones, so a shorter wait costs sessions that are now kept. A reserve could stand in meanwhile
only as a third host of the term, which every rule of ownership would have to allow for. That was not built, and the gap would return with the loss of three hosts.

**Fix.** Data packets need no host any more. The gate forwards by [its own table](../table-stream.md), under a lease from its standby and the leader, while the leader waits.
With no leader or no standby that lease lapses, since the gate could be cut off. [A limit](hosts-lost-without-a-table.md) also remains where hosts forward.

**Test.** `tests/sim/lost_hosts_test.cc`: `LostHostsOfAGatesTable.LeaveTheLastRoutesForwardingUntilTheReplacementStarts`.

**Cost.** That of the table.
