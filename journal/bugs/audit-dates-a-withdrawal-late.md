# The audit convicted a gate for lacking a route that had been withdrawn

Bug G612. Fixed. Effect: tests.

**Found by** `scripts/audit --minutes 30 --seed 90417`.

**How it showed.** `table_behind` at 858.744 s: "audit-2's gate lacked 172.18.5.46/32, 8716.9 ms after FRR was told".

**Cause.** The audit's. The captures have BIRD's withdrawal at 858.733 s, and the sandbox's to FRR at 858.740 s. But the check dated a withdrawal by the recorder's entry, which is written after the command.
All of the run's processes stood still for 22 s between the two, so the entry said 881.4 s. The probe would have been convicted for arriving, too.

**Fix.** If FRR heard of the withdrawal between that entry and the recorder's previous one, that is its date. One that FRR hears of any sooner excuses nothing. No limit changed.

**Test.** `tests/audit/test_tables.py`: `test_a_withdrawal_that_was_noted_late_counts_from_when_a_peer_heard_it`.

**Cost.** If Perch wrongly withdraws the very prefix that the recorder withdraws next, and does so after the recorder's previous entry, this check takes that for BIRD's withdrawal.
It then excuses all later losses to that prefix, and `check_withdrawals` covers only steady routes. The window is one step of the churn, 0.25 s, plus any stall of the recorder before its command.
Dating a withdrawal by BIRD's own capture would be exact.
