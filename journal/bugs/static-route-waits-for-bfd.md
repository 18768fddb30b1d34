# With both hosts lost and no table at the gate, a working static route gives way to its backup until BFD is up

Bug KN78. Fixed. Effect: routing.

**Found by** a reading of the cost of [G430](failed-static-route-returns-after-a-crash.md), and then repeated on real processes.

**How it showed.** Under `forwarding: host`, a site's two hosts crashed and restarted. 36 pings, sent 20 ms apart, went by the backup, though the first next hop never failed. With a table at the gate, or with a reserve, none did.

**Cause.** A new sandbox cannot know which next hops worked, so it uses none before BFD's handshake. Meanwhile it forwards by the next best route.

**Tried.** Using the route at once, which was G430. Holding that prefix's packets until BFD is up or given up was not built.

**Fix.** [Every customer has a table](../every-customer-has-a-table.md) and a lease at its gate, also under `forwarding: host`, and in user space if the kernel has no room.

**Test.** `tests/interop/test_static_route_waits_for_bfd.py`.
