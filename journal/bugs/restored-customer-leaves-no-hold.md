# A customer that was deleted just after a restore left its route target and label free at once

Bug PG1. Fixed. Effect: isolation.

**Found by** an independent check of every promise, PG1.

**How it showed.** All nodes restarted, the controllers' disks were lost, and the hosts came up late. After the restore a customer was deleted. A stranger announced its target 17 s after the fault,
and another tenant was given its label. No packet was seen to go astray.

**Cause.** A customer with no term was taken never to have run. After a recovery, terms come only from the I/O nodes, and one that has restarted has none.

**Fix.** What a customer gives up is also held if it is older than the recovery.

**Test.** `Holds.AreMadeForARestoredCustomerThatHasYetToBePlacedAgain`.

**Cost.** None known.
