# A trial that lapsed after a renaming brought back the old name

Bug QI4. Fixed. Effect: isolation.

**Found by** an independent tester.

**How it showed.** A policy came back that rejected a tenant which no longer existed, and all 40 packets for a bank went to that party.

**Cause.** A renaming edited what was stored, but not what open trials would bring back.

**Fix.** [A tenant keeps its first name](../tenants-first-names.md) in the history too. The new name is put in as config is shown.

**Cost.** See there.

**Test.** `IsInWhatALapsedTrialBringsBack` and `OnTrialLapsesInWhatWasWrittenMeanwhile` in `tests/controller/whole_config_test.cc`.
