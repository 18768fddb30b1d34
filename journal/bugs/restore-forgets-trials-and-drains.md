# A restore makes an unconfirmed change final, and puts drained nodes back to work

Bug KN6. Fixed. Effect: recovery.

**Found by** a reading of the project's own records, KN6.

**How it showed.** With scripted nodes, after a restore to empty disks. A customer that was on a trial of 30 s was still there a minute later, and a host that had been safe to switch off was given new customers.

**Cause.** A backup had neither the trial's time nor the drains, and by [the design](../one-way-to-recover.md) no fences and quarantines.

**Fix.** They go among the backup's records, which a blank site takes. A drained node that is switched off comes back as a record, so its mark awaits it. A patch's marks are left out, as no patch is there to remove them.
A fence ends no era's wait, since the node may have been started again. Only the latest revision can be on trial, so the restore's takes the place of the unconfirmed one in the history, with its undo and its time.

**Test.** `AfterARestore` in `tests/controller/forgotten_state_test.cc`; `KeepTheirCustomerAfterARestore` in `tests/controller/lost_solos_test.cc`.

**Cost.** An undrain or a confirmation that came after the backup is lost like any other write, so it must be repeated. The trial of an edited backup, or of one from 0.2.0, is still final: it lacks the undo or the time.
