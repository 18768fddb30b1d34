# After a ping in a recovery, one /24 lost most of its packets, and they could crash the gate

Bug QK3. Fixed. Effect: outage.

**Found by** an independent tester.

**How it showed.** Another office pinged a sandbox during its recovery. For about one sandbox in a thousand, some /24 then lost 7,000 to 8,000 of 10,000 packets as `no_route`. Once the gate died of a segmentation fault.

**Cause.** A reader of [the cache](../route-cache.md) placed an entry by the MAC address in its `Packet`, and the writer by that in the customer's record. `Vrf::look_up()` left the first zero.
So a PE's record was cached where the writer never clears, and where a route's key could find it. Packets then took a stray word for their next hop, and only the kernel masked the offsets that followed.

**Fix.** Readers and the writer take the place from the customer's record, by one function, so no caller can get it wrong. The circuits' cache and the usual senders are filled only by the writer. The guesses of `fetch_ahead.h` fill nothing, and decide nothing.
The cache of rendered paths in `routing` compares its whole key, and is never cleared by key.

User space now maps all 4 GiB that an offset can reach, so a wrong one finds zeros or another record, as in the kernel. A mask would have cost an instruction for each record, and with the overflow behind the kernel's block it would have been all ones.

**Cost.** An I/O node has up to 4 GiB of address space for its tables, of which it touches no more than before. With `vm.overcommit_memory=2` that is charged to it, or if it does not fit, the part beyond the tables can only be read.
By callgrind, `decide_batch()` in `backbone_bench` takes 1,309 instructions for a packet to a tunnel where it took 1,308, and 1,331 for one from an ASBR where it took 1,330. From a tunnel the count varies with whether
the benchmark's fixed time fills the PE's entry: 1,351 to 1,497 before, and 1,445 to 1,500 now, in nine runs each. The kernel's program has 14 more instructions in its 10,000; its times were too noisy to compare.

**Test.** `RouteCache.KeepsNothingOfALookUpOnceThePeHasGone` and `WrongOffsets.CauseNoFaultInUserSpace` in `tests/fib/route_cache_test.cc`.
