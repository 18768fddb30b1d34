# After a sole-survivor step, a customer can go back at once to a route target that a stranger has had since

Bug A55. Open.

**Found by** a tester.

**How it showed.** With BIRD. The surviving disk had a customer and its term. In the lost writes it was deleted, and over 120 s later a stranger got its target. The stranger's hosts died with the controllers, so the reflector kept its routes. The old customer was served again within seconds, and its router had them.

**Cause.** The gates' claims do hold the target, but only a customer with no term is held back. This one has the old disk's, and is repaired like any that is down.

**Tried.** Nothing yet. Holding back such a repair would close this case. By reading, a customer that had only changed its target, and still runs, is sent the old one too, so its config would have to be held back as well.

**Test.** Expected to fail: `tests/controller/shared_targets_test.cc`: `HoldBackACustomerThatASoleSurvivorStillHasRunning`.

**Cost.** None.

**Until it is fixed.** If a route target has passed from one customer to another since the surviving disk was last written, and the later one's hosts were lost too, wait 120 s from that loss before you start the controllers.
