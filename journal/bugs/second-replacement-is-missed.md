# A controller that had missed a second replacement never asked at the new address

Bug A60. Fixed. Effect: recovery.

**Found by** a tester.

**How it showed.** Of five controllers, one was replaced twice at new addresses, and another was off the second time. Two more failed, and that one was started with all its new files. Three ran with good disks, and there was no leader.

**Cause.** The address in `record.json` went before that in `node.yaml` for all but [a sole survivor](survivor-asks-at-former-addresses.md).

**Fix.** Every controller goes by [A59's rule](survivor-counts-a-replaced-machine.md), and looks for a quorum where the answer came from.

**Test.** `tests/daemon/test_controller_recovery.py`: `test_a_controller_with_new_files_finds_one_that_has_moved_again_since_its_record`.

**Cost.** None.
