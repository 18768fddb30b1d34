# While a new pair of borders was on trial, new customers were refused

Bug QO9. Fixed. Effect: recovery.

**Found by** an independent tester.

**How it showed.** A customer that named no pair got 409, "its rollback would fail".

**Cause.** `choose_pairs()` took the lightest pair, which is the one on trial.

**Fix.** It chooses among the pairs that outlast the trials.

**Cost.** None.

**Test.** `ANewCustomerIsGivenNoPairOfBordersThatIsOnTrial` in `tests/controller/whole_config_test.cc`.
