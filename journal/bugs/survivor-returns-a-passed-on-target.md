# After a sole-survivor step or a restore, a customer could go back at once to a route target that a stranger has had since

Bug A55. Fixed. Effect: isolation.

**Found by** a tester.

**How it showed.** With BIRD. The surviving disk had a customer and its term. In the lost writes it was deleted, and over 120 s later a stranger got its target. The stranger's hosts died with the controllers, so the reflector kept its routes. The old customer was served again within seconds, and its router had them. So it was after a plain restore, for a customer that had only given the target up and still ran; a change and its rollback then also get round [A56's fix](held-back-customer-takes-a-target-back.md).

**Cause.** The gates' claims did hold the target, but only a customer with no term was held back. The first had the old disk's, and was repaired like any that is down. The second had its gate's, and was sent the old config at once.

**Fix.** A customer whose term is from before the loss counts as held back too, until it has been seen to run config of the new era. It gets no new term. While it is held back, and while the era gathers, its hosts take no config that adds a route target to the one that they have. The hosts judge that, as only they know what they run. So a customer that has had its targets all along takes the stored config at once, even if an I/O node that knows of a stranger has yet to report. What a held-back customer gives up cannot be taken back by a rollback. [A62](former-partners-are-held-back.md) narrows which holds count. If the I/O nodes have restarted too, nothing knows of the stranger: that is [A13](restored-label-that-was-passed-on.md).

**Test.** `tests/controller/shared_targets_test.cc`: `HoldBackACustomerThatASoleSurvivorStillHasRunning`, `PassedOnTarget.*`, and as a control `DelayNoCustomerThatHasHadItsTargetAllAlong`. With real hosts, `tests/sim/lost_writes_test.cc`: `NoSandboxGoesBackToARouteTargetWhileItIsHeldForAStranger`.

**Cost.** Such a customer runs on with the lost config for 120 s, or stays down. Its shadow and its standby stand in meanwhile, but it is neither repaired nor moved. One that goes back to a target that is free waits until the era has gathered. Running customers that had exchanged targets [wait for each other](exchanged-targets-wait.md). `Assign` has a new field, which an older host ignores.

**Since then.** [Routes name their tenant](../tenant-marks.md), and targets are no longer held after lost writes. The tests of that wait gave way to `PassedOnTarget.*` and `ExchangedTargets.*`, which ask that no route leak.
