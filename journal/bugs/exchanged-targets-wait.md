# Running customers that exchanged route targets in lost writes stay on the lost config until an operator acts

Bug A63. Fixed. Effect: recovery.

**Found by** a developer.

**How it showed.** With scripted nodes. In the lost writes two strangers had each taken the other's route target. After a sole-survivor step both run on, and neither gets the other's routes. But their stored config never takes effect, and they are neither moved nor repaired. `perch status` says why.

**Cause.** By [A55's fix](survivor-returns-a-passed-on-target.md), each keeps its lost config until the other has given the target up.

**Tried.** Making both anew, as `restore --replace` does. That ended the wait, but took running customers down for 120 s, and [hit some that had exchanged nothing](former-partners-are-held-back.md), as a host that refuses config looks like one that is late. It was undone. A config without the held target, sent first, would need a revision of its own.

**Fix.** [Routes name their tenant](../tenant-marks.md), so neither need wait, and the holds of targets from lost writes are gone.

**Test.** `tests/controller/shared_targets_test.cc`: `ExchangedTargets.GoBackByThemselves`, which also asks that neither is restarted
and that neither can import the other's routes.

**Cost.** None.
