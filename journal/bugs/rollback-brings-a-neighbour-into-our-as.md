# One customer's rollback stored config that an apply is refused

Bug QD8. Fixed. Effect: isolation.

**Found by** an independent tester, apart from [QI2](rollback-gives-a-prefix-to-two-partners.md).

**How it showed.** As QI2. The same way back also stored a neighbour in the site's own AS, after `site.asn` had changed.

**Cause.** Each check had its own excuse for a rollback, from the time when only a whole site could go back.

**Fix.** [One judge for every edit](../judging-the-config.md).

**Cost.** As for QI2.

**Test.** `BringsNoNeighbourIntoTheSitesAs` in `tests/controller/whole_config_test.cc`.
