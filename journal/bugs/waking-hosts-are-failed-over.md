# Hosts that stalled together for 3 s were failed over as they woke

Bug PE6. Fixed. Effect: overload.

**Found by** an independent test of the promises, PE6.

**How it showed.** Up to 8 of 12 customers changed their owner and lost their shadow, though all hosts had woken within 1 ms.

**Cause.** The leader planned between two reports. The host that was heard first looked sound, and the other, or the gate, as if it had been lost for the whole stall.

**Fix.** For 0.7 s after one of a customer's hosts is heard again, the leader makes nothing of a silence between them and their gate. The gate can still promote by itself.

**Test.** `tests/sim/stalled_hosts_test.cc`: `StalledHostsThatWakeTogether`; `tests/interop/test_hosts_that_stall_together.py`.

**Cost.** If only one host wakes, the other's replacement begins up to 0.7 s later.
