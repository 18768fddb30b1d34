# With no copy left, not even a reserve, packets are dropped while the replacement rebuilds

Bug T14. Fixed. Effect: routing.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** In the simulator, when a customer's owner and shadow die and all other hosts restart at that moment. It is what [Q5](no-copy-drops-packets.md) has left.
A customer also had no reserve in a site with two hosts, in one whose hosts are over a third full or short of CPU, or
from a change of its term until the site's moves are over.

**Cause.** No forwarding table outlived those hosts.

**Tried.** With no copy at all it cannot be done. The routes are then only at the peers, and gates held none. A packet does not say behind which
router its destination lives, so until that router speaks a sandbox could only guess, and a guess can be the wrong circuit. Every fix is
therefore one more copy, and the bug returns when that is lost too, or where there is no room for it. One more was built, for Q5. It gives way to
shadows, moves and feeds, which keep sessions as well as routes.

**Fix.** That copy is now [the gate's table](../table-stream.md), which every customer has. The gate goes on forwarding by it, the replacement's entries overlay it, and the rest are swept
at End-of-RIB. With all four hosts killed, a customer with 200,000 routes lost no packet, against 1,113. [A limit](hosts-lost-without-a-table.md) remains where hosts forward.

**Test.** `tests/sim/lost_hosts_test.cc`: `LostHostsOfAGatesTable.AndAllOthersLeaveTheLastRoutesForwarding`.

**Cost.** About 15 bytes a route at the gate and as many at the standby, in a large table. The reserve that they replace took 60.
