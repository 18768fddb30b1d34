# A customer stayed unprotected if its only possible standby reached neither of its hosts

Bug P13. Fixed. Effect: outage.

**Found by** a developer, with random seeds of the simulator.

**How it showed.** In 1 of 5,500 seeds of `perch-sim --ordeal second_fault`. Two I/O nodes were left, and two links were cut. Two other hosts reached both.

**Cause.** A host was moved for its standby's sake only if the other host reaches that standby, so that a standby which reaches nobody sets off no moves.

**Fix.** The hosts move one after the other, and only to targets that pass the [trial](cut-links-are-forgotten.md) of their link to the standby.

**Test.** `tests/sim/standby_cut_from_a_host_test.cc`: `StandbyCutFromBothHosts.IsGivenTwoOthers`.

**Cost.** A standby that reaches no host costs a copy to each other host, which is dropped when its trial fails.
