# With a fleet file, the commands that `perch` advised for one site failed as printed

Bug A37. Fixed. Effect: status.

**Found by** a tester.

**How it showed.** `perch --site fra status` said `next: perch confirm`, which then asked which site was meant.

**Cause.** The site was named only if the command had been for several.

**Fix.** It is named whenever the file has several.

**Test.** `tests/cli/test_fleet.py`: `test_advice_names_its_site`.

**Cost.** None.
