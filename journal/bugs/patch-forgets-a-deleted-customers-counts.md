# A deleted customer leaves the scrape early if its gate and the leader both restart

Bug GK3. Fixed. Effect: status.

**Found by** an independent test of [the fix for deletions](config-change-loses-billed-packets.md).

**How it showed.** A customer is deleted. Its last gate is restarted in good order, and then the leader, as `perch patch` does. Its counters are then gone, though they were to be scraped for an hour.
What came since the last scrape is not billed.

**Cause.** Only the memory of those two has a deleted customer's last counts. A drain does not pass them on, and the leader does not store them.

**Fix.** The leader stores them for that hour, in the record that holds the customer's label. A key of their own would have kept a leader of 0.2.1 from starting.

**Test.** `tests/interop/test_counts_that_only_one_node_keeps.py`, and `OfADeletedCustomerOutliveEveryNode` in `tests/sim/unbilled_bytes_test.cc`.

**Cost.** About four more writes to etcd for each deletion.
