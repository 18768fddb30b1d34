# After a restore, customers that had been partners were held back or made anew

Bug A62. Fixed. Effect: recovery.

**Found by** a tester.

**How it showed.** Two customers stopped sharing their route targets, at any time after a restore, and the site lost power within 120 s. Both stayed down for good. If the lost writes had joined them, and their hosts reported late, both were made anew. So was a customer that only waited for two that had exchanged targets.

**Cause.** [A55's fix](survivor-returns-a-passed-on-target.md) judged a customer with an old term as one that joins its own targets, against every hold, until it was seen to run. A new leader has seen nothing.

**Fix.** Such a customer waits only for holds that have no revision, which those of the lost writes now keep, and not for a holder if each has named the other ([A65](one-sided-consent-after-a-restore.md)). No customer is made anew any more ([A63](exchanged-targets-wait.md)), and one that is held back and down counts as having let its targets go ([A64](firewall-ends-a-hold.md)).

**Test.** `tests/controller/shared_targets_test.cc`: `FormerPartners.*`, `ExchangedTargets.KeepNoCustomersDownForLongerThanTheirRoutesLive`, and as controls `IsNotReturnedThough*`.

**Cost.** I/O nodes remember a target for 300 s, so one that passed between strangers so shortly before the backup or the disk ended still keeps a customer that is down waiting for 120 s.

**Since then.** [Routes name their tenant](../tenant-marks.md), and targets are no longer held after lost writes. The tests of that wait gave way to `PassedOnTarget.*` and `ExchangedTargets.*`, which ask that no route leak.
