# After a sole-survivor step or a restore, a customer can go back at once to a route target that a stranger has had since

Bug A55. Open.

**Found by** a tester.

**How it showed.** With BIRD. The surviving disk had a customer and its term. In the lost writes it was deleted, and over 120 s later a stranger got its target. The stranger's hosts died with the controllers, so the reflector kept its routes. The old customer was served again within seconds, and its router had them. So it was after a plain restore, for a customer that had only given the target up and still ran; a change and its rollback then also get round [A56's fix](bug-held-back-customer-takes-a-target-back.md).

**Cause.** The gates' claims do hold the target, but only a customer with no term is held back. The first has the old disk's, and is repaired like any that is down. The second has its gate's, and is sent the old config at once.

**Tried.** Nothing yet. Holding back such a repair would close the first case. For the second, a running customer's config would have to be held back.

**Test.** Expected to fail: `tests/controller/shared_targets_test.cc`: `HoldBackACustomerThatASoleSurvivorStillHasRunning`. It shows only the first case.

**Cost.** None.

**Until it is fixed.** If a route target has passed from one customer to another since the surviving disk or the backup was written, and the later one's hosts were lost too, wait 120 s from that loss before you start the controllers or restore.
