# A change of config lost billed packets

Bug SX13. Fixed. Effect: status.

**Found by** an independent stress test, SX13.

**How it showed.** A busy circuit was disabled and enabled five times. Of 5,501 packets that were delivered, 5,068 were billed, and no gap was marked.

**Cause.** The gate collects its table's counts twice a second, and looked their circuit up in the new config, which lacked it.
And a circuit that was removed or renamed, or a customer that was deleted, left the next scrape at once, with all that had come since the last.

**Fix.** The counts are collected before and after each change. They belong to the circuit's name, so a name that passes to another VNI goes on from its own total.
A name that is gone is scraped for an hour more. So is a deleted customer, whose last gate tells each leader.

**Test.** `tests/interop/test_billing_is_whole.py`, `BilledBytes.OfARemoved...` and `OfADeleted...`, and `tests/io/circuit_counters_test.cc`.

**Cost.** Those series, for an hour. A customer keeps 4,096 removed names at most. [A gate that is lost meanwhile](deleted-as-its-gate-is-lost.md) was left for later.
