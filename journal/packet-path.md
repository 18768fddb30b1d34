# The packet path in a sandbox

A host must forward 2 million packets a second on one core, so a packet has 500 ns, sockets included.

All figures are from `build/bin/sandbox_bench forwarding`: one sandbox, 200,000 routes, IMIX to random destinations, half to the
backbone and half from it, no sockets. The machine was shared and overloaded, and runs of one program differed by up to 60%.

- **The first figure, 437 ns, was partly the benchmark's.** It read frames that were cold in memory, where a host reads what the kernel has just
  copied. With each batch copied first: 349 ns.
- **Small structs were slow.** The profile put most of our own time on wide reads just after narrow writes: an `IpAddress` or a MAC built in
  a temporary and then copied, which stalls the processor. Filling them in place, and comparing them without a call to `memcmp`, took
  the median from 321 to 279 ns in runs side by side. Later runs gave 242 to 268.
- **About half of what is left is the lookup.**
- **Prefetching the routes of 25 packets ahead did not help here:** 266, 419 and 419 ns, against 242, 395 and 242 without. It was left out. This table is
  small; the routing table's own benchmark shows a gain over ten full tables, so try it again with that load.

Prefetching was added later, a few packets ahead: see [packet-rates.md](packet-rates.md).
