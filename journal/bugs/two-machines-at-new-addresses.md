# A sole survivor could not go on if both other machines needed new addresses

Bug A50. Fixed. Effect: recovery.

**Found by** a tester.

**How it showed.** Two controllers' machines of three were lost. The survivor cannot lead alone, and `perch
replace-controller` refused to prepare the new ones without a leader.

**Cause.** The command always asked the leader whether the old machine was down.

**Fix.** With `--unchecked` it takes the operator's word, as the sole-survivor step does.

**Test.** `tests/daemon/test_controller_recovery.py`:
`test_a_recovery_goes_on_with_two_new_machines_at_other_addresses`.

**Cost.** One more flag, with which an operator can revoke a controller that runs.
