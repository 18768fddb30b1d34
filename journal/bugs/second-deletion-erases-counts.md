# After a recovery, deleting a customer again erased the counts of its first deletion

Bug RD4. Fixed. Effect: status.

**Found by** an independent tester.

**How it showed.** The scrape had 200 packets of the first life and 40 of the second. After the second deletion it had only the 40.

**Cause.** A restore to a blank site keeps the customer's id, and `LastCounts` has one entry for each id.

**Fix.** The second deletion first moves the earlier counts to an id of their own.

**Cost.** It uses up one id.

**Test.** `tests/interop/test_counts_of_a_customer_deleted_twice.py`.
