# After a flood, an idle gate goes on dropping another customer's bursts

Bug ZE1. Fixed. Effect: overload.

**Found by** an independent test of [KN38's fix](full-receive-queue-drops-blindly.md), which caused it.

**How it showed.** After a flood of 2 s, a customer that sent 768 packets five times a second lost 30 to 58% of them, with no end, and the gate was called overloaded.

**Cause.** The rate is kept after a flood, and let only 256 packets pass at once. Each burst that it cut short counted as more of the flood.

**Fix.** Only 80 ms of shedding without a break count as a flood. Bursts of 1,024 pass, and a rate that cuts a longer one short after the flood is forgotten.

**Test.** `tests/offload/fair_share_test.cc`: `FullQueue.LeavesNoLimitThatGoesOnCuttingBurstsShort`.

**Cost.** In the minute after a flood, one burst of over 1,024 packets can still lose its end. Each pulse of a flood now puts that many into the queue.
