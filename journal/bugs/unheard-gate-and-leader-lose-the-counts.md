# Counters started from zero if gate and leader were lost when the standby had not heard the gate for a second

Bug GK4. Fixed. Effect: status.

**Found by** an independent test of [the copy at the standby](../counters-at-the-standby.md).

**How it showed.** The gate's datagrams to its standby were lost for a second, and then gate and leader crashed. The standby took over, and had a copy that was a second old, but the counters started from zero.
What had come since the last scrape was not billed.

**Cause.** The standby could not know whether the gate had meanwhile shown higher figures, and a counter that falls is billed again. Only the lost leader knew.

**Fix.** A gate marks each reading that its standby has not acknowledged. The leader stores it in the customer's term record before it shows it, and removes it when the standby has caught up.
It stores its own readings too, so the gap is about 7 s at most. A successor goes on from the higher of its copy and what is stored.

The lease stays, for whenever the leader cannot vouch for what is stored. A leader of 0.2.1 drops the field when it writes the record, and etcd can lose writes.
So the record also has the first term for which it can be relied on, and a term from before the era never is.

**Tried.** On paper: a gate that never shows more than its standby has, which stops all billing while that is cut off. And a flag in place of the reading, which is
one write for each cut, but after a long cut loses as much as a start from zero. A key of its own would keep a leader of 0.2.1 from starting.

**Test.** `tests/sim/unbilled_bytes_test.cc`: `StandbyCutFromItsGate`; `CounterCopies` in `tests/io/circuit_counters_test.cc`; `tests/interop/test_counts_that_only_one_node_keeps.py`.

**Cost.** While a silent standby stays in its term, each reading of that customer is a write, of about 50 bytes for a circuit. A leader of 0.2.1 is then shown no figures of that customer. None is lost by that.
