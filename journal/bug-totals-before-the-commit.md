# A leader that has just been cut off shows repairs that it never makes

Bug B17. Open.

**How it showed.** In `scripts/audit --minutes 7 --seed 31011` at 14a8e67, `GET /v1/moves` gave 212 repairs, then 224 from a leader that a partition had
just parted from etcd, and then 212 from the next. No `repaired` event was logged for the twelve.

**Cause.** The planner counts a repair when it plans the term, and the API and the metrics show that count before it is committed.

**Tried.** Nothing yet. Showing the totals of the last committed transaction should mend it.

**Test.** `tests/controller/leadership_test.cc`: `AMinorityShowsNoRepairThatItCannotStore`, expected to fail

**Cost.** None known.

**Until it is fixed.** The count is too high only for the second or so until that leader steps down. Go by the next leader's.
