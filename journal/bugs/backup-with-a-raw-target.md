# A backup that held a non-transitive route target could not be restored

Bug A75. Fixed. Effect: recovery.

**Found by** a tester.

**How it showed.** A policy had added `0x4002fbf400000007`, and was changed or deleted. A backup of the next 120 s had that target under `backup.holds`, and `perch restore` refused the whole file.

**Cause.** Such a target is written in the raw form, and the key that holds it read only `ASN:NUMBER` and `ADDRESS:NUMBER`. For the same reason it could not be named in `shared_targets`.

**Fix.** That key reads the raw form of any route target. Older backups can be restored too.

**Test.** `tests/config/document_test.cc`: `CanHoldEveryKindOfRouteTargetThatAPolicyCanAdd`.

**Cost.** None.
