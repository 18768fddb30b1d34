# A workstation's loss of power took back a key or a revocation

Bug TL3. Fixed. Effect: security.

**Found by** an independent test of the operator's tools and disks, TL3.

**How it showed.** The power went a second after `perch renew`. The folder then had the old key again, so a later `perch revoke` left the node in the site.

**Cause.** `perch` synced its files, but not their folders.

**Fix.** It syncs the folder after each creation and renaming.

**Tests.** `tests/interop/test_power_loss_takes_back_a_key.py`, which needs a loop device. It has no twin, so `scripts/test` runs it only as the stage `long`.

**Cost.** One or two more syncs for each file.
