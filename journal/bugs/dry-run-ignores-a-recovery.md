# After a recovery, `drain --dry-run` says that a node can be drained, and the drain is blocked

Bug RD7. Open. Effect: status.

**Found by** an independent tester.

**How it shows.** The dry run exits 0. The drain then fails, as an I/O node "may hold a term that etcd has lost", and its mark stays. By reading, `perch patch` trusts the same rehearsal, and so leaves a node drained.

**Trigger.** A backup is restored to an empty site while one I/O node is off and not yet fenced.

**Cause,** as read. `Drains::rehearse()` in `controller/planning/drains.cc` takes only the forecast's obstacles, which know nothing of `era.is_gathering`.

**Until it is fixed.** After a restore, start or fence the nodes that `perch status` names as missing before you drain or patch.

**Test.** `tests/interop/test_dry_run_ignores_a_recovery.py`.
