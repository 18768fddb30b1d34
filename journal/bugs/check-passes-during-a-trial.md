# `--check` passed what a trial would refuse, so an apply to several sites stopped half way

Bug A36. Fixed. Effect: status.

**Found by** a tester.

**How it showed.** One site had a revision on trial. `perch apply -f A -f B` stored the first file, and was refused the second.

**Cause.** No dry run was held to the trial, because `perch diff` must not be.

**Fix.** Only a dry run that asks for a diff is spared.

**Test.** `tests/controller/history_test.cc`: `ADryRunIsRefusedDuringATrialButADiffIsNot`.

**Cost.** `perch apply --check` exits with 1 during a trial. The audit's dry runs now ask for the diff, and must get the same answers as before.
