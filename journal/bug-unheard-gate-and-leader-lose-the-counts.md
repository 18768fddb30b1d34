# Counters start from zero if gate and leader are lost when the standby has not heard the gate for a second

Bug GK4. Open. Effect: status.

**Found by** an independent test of [the copy at the standby](counters-at-the-standby.md).

**How it shows.** The gate's datagrams to its standby are lost for a second, and then gate and leader crash. The standby takes over, and has a copy that is a second old, but the counters start from zero.
They have a new `discontinuity_time_seconds`, so nothing is billed twice. What came since the last scrape is not billed.

**Cause.** The standby cannot know whether the gate has meanwhile shown higher figures, and a counter that falls is billed again. Only the lost leader knew.

**Considered, not tried.** A gate that never shows more than its standby has. A standby that is cut off for good would then stop all billing.
A leader that stores each reading which the standby lacks, before it shows it. Every copy would then be binding, and the lease could go; that is the likely fix. A leader of 0.2.1 stores none, so the gate must know which it has.

**Until it is fixed.** Scrape often, and keep the controllers apart from the I/O nodes.

**Test.** `tests/interop/test_counts_that_only_one_node_keeps.py`.
