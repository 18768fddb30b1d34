# A customer over its limit discarded an innocent PE's routes

Bug XE1, XE3. Fixed. Effect: outage.

**Found by** an independent test of [the fix for shared services](partners-routes-cut-a-shared-service.md), XE1 and XE3. No release had it.

**How it showed.** A branch's own router leaked a table, and the branch lost its head office for as long as that lasted (XE1). A florist's 245 filtered routes cost a bank its 250 accepted ones (XE3).

**Cause.** The PE with most routes was taken for the culprit, whoever had grown and whatever the policy said.

**Fix.** A router that goes over is closed, as before. A PE whose routes are wanted loses them only if the last session to the backbone would be closed otherwise.

[A limit for each PE](../a-limit-for-each-pe.md) has since replaced this choice among partners.

**Test.** `ClosesItsOwnRouterIfThatLeaks` and `DiscardsAFilteredLeak` in `tests/bgp/shed_pes_test.cc`.
