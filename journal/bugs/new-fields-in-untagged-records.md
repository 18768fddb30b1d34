# No controller could lead on a store in which 0.1.0 had left an era or a receipt

Bug G603. Fixed. Effect: recovery.

**Found by** playing the case of OS8 again.

**How it showed.** Every controller logged `cannot_lead`, with "perch/state/era is not in a format that this release knows". No release had this.

**Cause.** The fixes of AP1 and AP6 added fields to two records without `since`. Format 4 has no tags, and no test in `scripts/test` read those records in it.

**Fix.** The fields are marked.

**Cost.** None.

**Test.** `tests/releases/untagged_records_test.cc` pins the size of each such record.
