# An apply cost its customers times the recent deletions

Bug F38c. Fixed. Effect: overload.

**Found by** a review, which created and deleted 2,000 customers again and again.

**How it showed.** The leader's CPU time for one apply of 2,000 customers, in one run each:

| recent deletions | before | after |
| --- | --- | --- |
| 0 | 0.03 s | 0.03 s |
| 8,000 | 0.30 s | 0.05 s |
| 18,000 | 0.89 s | 0.05 s |

**Cause.** A deleted customer's address, label and VNIs are held for a while. Each new customer was compared with every such record, twice, and three times in a rollback.

**Fix.** `Vacated` indexes its records by address, VNI and name. The indexes only name candidates, and the checks are as they were.
An index that is built for each apply would be simpler, but would make an apply of one customer pay for all the records.

**Test.** `tests/controller/recent_deletions_test.cc`. It allows four times the cost with no deletions, and took 53 times before.

**Cost.** Two entries for each record, and one for each VNI. Each tick still makes one pass over the records.
