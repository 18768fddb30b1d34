# Counters start from zero if gate and leader are lost when the standby has not heard the gate since a move

Bug GK4b. Open. Effect: status.

**Found by** an independent test of [GK4's fix](unheard-gate-and-leader-lose-the-counts.md), on the real programs.

**How it shows.** In a site with two I/O nodes, the gate's datagrams to its standby are lost. Meanwhile the customer's owner moves. Then gate and leader crash, and the counters start from zero.
They have a new `discontinuity_time_seconds`, so nothing is billed twice. What came since the last scrape is not billed.
With no move they go on, also after an election.

**Cause.** By a reading of the code: a gate marks a reading for storing only once it has sent a binding round in that term, which takes an acknowledgement. The move begins a term in which none comes.
So the leader removes what it had stored. The standby's copy is of the earlier term, and it rightly does not go on from that.

**Tried.** On paper: to mark every reading that a standby has not acknowledged, and go on from the stored one alone. But a leader removes it without waiting for etcd, and one of 0.2.1 may leave it,
so it can be lower than what was shown. The successor would have to prove that it was the standby of that reading's term.

**Until it is fixed.** Scrape often, and keep the controllers apart from the I/O nodes.

**Test.** Expected to fail: `test_counters_go_on[a_move]` in `tests/interop/test_billing_through_a_long_cut.py`.
