# `perch delete` said that a running controller or customer did not exist

Bug A38. Fixed. Effect: status.

**Found by** a tester.

**How it showed.** It did of any controller, and of customers while the site awaited a restore. The dry run of a drain then said that no customer would move.

**Cause.** They looked only among hosts, I/O nodes and stored customers.

**Fix.** Each is refused, and names the command that helps.

**Test.** `tests/controller/history_test.cc`: `UntilItIsRestoredNothingThatRunsIsSaidNotToExist`.

**Cost.** None.
