# `perch restore --replace` was refused by a site that had moved on

Bug S17. Fixed. Effect: recovery.

**Found by** a review from outside, at d166386.

**How it showed.** The restore got "identity.address: cannot change" if a customer had been deleted and made again, and
"7 belongs to customer zenith" if its VNI had gone to a customer that the restore would delete.

**Cause.** A restore was checked as an apply is, against what the present customers hold.

**Fix.** A restore is checked against what it leaves. A customer whose identity differs, or that takes a VNI, an address
or a route target from another, is made anew in the same revision. It gets no term until what it takes is free, which any leader
works out from the vacated records (`Vacated::hold_back_heirs`). To delete first and restore in a second revision would
have left half a restore behind after a failure. The rollback of the latest revision is checked in the same way, so that
such a restore can be undone. A restore must still wait for what an earlier revision vacated, and says so.

**Test.** `tests/controller/way_back_test.cc`, `UnconfirmedRestore.*`, `ARollbackThatSharesATargetAgainMakesNobodyAnew`,
 `ARestoreReplacesACustomerThatWasDeletedAndMadeAgain`,
`ARestoreReplacesACustomerThatHasTakenAnOldOnesVni`, `ARestoredCustomerStartsOnlyWhenItsVniAndTargetAreFreeWhoeverLeads`
and `ARestoreThatSwapsVnisSparesTheOthersAndCanBeRolledBack`.

**Cost.** A customer that is made anew loses its sessions and its tokens.
