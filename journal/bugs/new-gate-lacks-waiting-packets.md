# Packets that wait for a neighbour's answer are lost if the gate changes and then the owner fails

Bug G301. Fixed. Effect: routing.

**Found by** a developer, while closing [B39](crash-loses-waiting-packets.md).

**How it showed.** In the simulator, a packet waits for a host that is slow to answer ARP. The gate moves, the owner loses power 500 ms later, and the packet is never delivered.

**Cause.** A waiting packet has two copies, at the owner and at the gate that it came through. The next gate is given none.

**Tried.** On paper: the old gate could relay its copies. But its tickets are its own, and after a failover there is no old gate to ask.

**Fix.** The owner gives the next gate a copy of each such packet, under a ticket of its choosing (src/wire/waiting_copy.h (of 0.2.1)). The packet then leaves as a sequel, which ends the copy as any other.

**Since then.** The fix and its tests went with [parking](../hosts-take-whole-frames.md), so the loss is back: see [B39b](waiting-packets-die-with-their-owner.md).

**Cost.** Up to 512 kB for each customer at a change of gate, sent once. A field in `Serve` says that the gate takes such copies, so an older one is sent none.
