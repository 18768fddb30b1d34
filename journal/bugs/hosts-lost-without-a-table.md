# Where hosts forward, packets are lost when owner and shadow fail together

Bug G310. Fixed. Effect: routing.

**Found by** the audit and a review, as [T14](no-reserve-drops-packets.md) and [T16](gap-before-the-replacement.md). This is what they have left.

**How it showed.** Under `forwarding: host`, a customer with 200,000 routes and no reserve lost 1,113 packets, at 2,000 a second. With a reserve nothing forwards until the leader has named it,
which takes up to 4.5 s if the hosts fall silent. A customer whose table does not fit at its gate fares the same.

**Cause.** The gate has no routes, and lets out only the hosts of its term.

**Tried.** The remedy is a copy of the routes at the gate, which is [the default](../table-stream.md). Without that, T14 and T16 give the reasons why today's terms cannot do it. A term could name the reserve beforehand, and a table that does not fit could be kept in user space. Neither was built.

**Test.** `tests/sim/lost_hosts_test.cc`: `LostHosts.AndAllOthersLeaveTheLastRoutesForwarding` and `ThatFallSilentLeaveNoGap`. `TableBeyondTheKernel` in `tests/sim/table_stream_test.cc`.

**Fix.** [Every customer has a table](../every-customer-has-a-table.md) and a lease at its gate, also under `forwarding: host`, and in user space if the kernel has no room.
