# A drain gives the gates that remain more packets than they can carry

Bug KN61. Fixed. Effect: overload.

**Found by** a reading of the project's own records, KN61.

**How it showed.** Two gates in user space had 380,000 packets a second between them, and one was drained. The drain was done in 1.2 s, and the other gate lost 77,184 packets in the next 12 s.

**Cause.** A move was held back only from a node that was overloaded already. Capacity only ranked the targets, and was unknown without `capacity_pps`.

**Fix.** A planned move of a gate or an owner needs room for the customer's packets (`overload_by`). An I/O node without the setting [measures itself](../../docs/overload.md#capacity).
The same drain then moved 16 customers, lost no packet, and said that "io-1 would get 244487 packets/s, and can carry about 238680".
A new leader planned some customers before it had read the others' rates, and so overfilled the gate after an election. It now reads them all as each node reports.

**Tried.** At first a gate measured itself while it shed packets too, and came out five times too fast. Counting only its CPU time held nothing back where six gates waited for ten cores.

**Test.** `tests/controller/capacity_test.cc` and `tests/io/capacity_meter_test.cc`.

**Cost.** A drain or a patch can now stop for want of capacity, and the measure errs low. A gate counts as good for 50,000 packets a second until it is overloaded, so a slower one needs `capacity_pps`. So does a host.
