# A partition inside a handover stops a customer, though both sides still reach the core

Bug KN86. Open. Effect: outage.

**Found by** an independent review of the known bugs, KN86.

**How it showed.** In the simulator, the old gate and owner are parted from the other nodes just as the gate leaves. Every node still reaches the switches, and the customer is down until the partition ends.

**Cause.** The gate's last word is lost, and signals go only between nodes or by way of the leader. [The proof that this cannot be helped](partition-inside-handover.md) needs a partition of every path.
The same goes for [a lost pledge](partition-swallows-a-pledge.md).

**Tried.** Nothing was built. To send the signals through a gateway of the core as well would be sound. But an I/O node has no address there, and a next gate that borrowed the sandbox's would draw its traffic.
A router's ARP reply goes to whichever MAC address the request names, so the old gate could reach the next one's probe address with no address of its own. But a reply carries 4 bytes of the asker's, and a sealed `LeaveAck` would need dozens, in order, from a router that may police them.
It would also serve only a partition that begins within about a millisecond of the gate's leaving.

**Until it is fixed.** Do not drain while the network is unstable. Mend the partition, or switch the old gate and owner off and fence them.

**Test.** Expected to fail: `OfAGateStopsNoForwardingOnceTheNextGateHasAnswered` in `tests/sim/split_handover_test.cc`.
