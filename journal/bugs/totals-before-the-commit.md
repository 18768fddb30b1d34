# A leader that has just been cut off shows repairs that it never makes

Bug B17. Fixed. Effect: status.

**Found by** the audit.

**How it showed.** In `scripts/audit --minutes 7 --seed 31011` at 14a8e67, `GET /v1/moves` gave 212 repairs, then 224 from a leader that a partition had
just parted from etcd, and then 212 from the next. No `repaired` event was logged for the twelve.

**Cause.** The planner counts a repair when it plans the term, and the API and the metrics show that count before it is committed.

**Fix.** `GET /v1/moves` and the metrics show the totals of the last transaction that etcd has committed (`Leader::committed_totals`).

**Test.** `tests/controller/leadership_test.cc`: `AMinorityShowsNoRepairThatItCannotStore`, `TheMetricsCountOnlyRepairsThatAreStored`

**Cost.** The totals are one commit late. For that long, a move that has ended is neither in `in_progress` nor in `moves`.
