# In the kernel, other customers lose packets as a flood begins, or if it is too large even to drop

Bug KN38b. Open. Effect: overload.

**Found by** the tests of [KN38's fix](full-receive-queue-drops-blindly.md).

**How it showed.** On real processes, another customer lost 4 to 9 pings in a flood's first 0.2 s.

**Cause.** It takes 80 ms to tell that a core has no idle time, and a card's ring fills in a few. A flood that returns within a minute finds the rate still in force.
Dropping costs a core some time too, so a flood of several times what it forwards fills the queue whatever the program does. A card's full queue is not noticed under threaded NAPI, nor on a core of which threads take over two thirds.

**Tried.** Acting on full polls alone is quicker, but dropped packets on a core that had time to spare.

**Until it is fixed.** Police customers' ports on the switches, and give the card several receive queues and its largest ring.

**Test.** Expected to fail: `tests/offload/fair_share_test.cc`: `FullQueue.CostsOthersNothingAsTheFloodBegins`.
