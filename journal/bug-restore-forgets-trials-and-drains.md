# A restore makes an unconfirmed change final, and puts drained nodes back to work

Bug KN6. Open. Effect: recovery.

**Found by** a reading of the project's own records, KN6.

**How it showed.** With scripted nodes, after a restore to empty disks. A customer that was on a trial of 30 s was still there a minute later, and a host that had been safe to switch off was given new customers.

**Cause.** A restore brings back neither the trial nor the drains, as [the manual](../docs/recovery.md) says. By [the design](one-way-to-recover.md), fences and quarantines go too.

**Until it is fixed.** After a restore, roll back what was not confirmed, and repeat the drains and fences that should last.

**Test.** `tests/controller/forgotten_state_test.cc`. No fix has been tried.
