# A sole survivor asked for the successors at addresses of earlier replacements

Bug Z41. Fixed. Effect: recovery.

**Found by** a tester.

**How it showed.** Two controllers had been replaced at other addresses, and the third was not restarted. Both were then
lost, and got successors at new addresses again. The third, marked as the sole survivor, waited for ever for them to
answer.

**Cause.** The address in `record.json` went before that in `node.yaml`, and only a quorum or the forced start cleared
it. Since [A54](lone-survivor-erases-a-quorum.md) the forced start needs those answers first.

**Fix.** A marked controller that gets no answer at the recorded address asks at the one in `node.yaml`.

**Test.** The mark [has since been removed](../one-way-to-recover.md).
`tests/daemon/test_controller_recovery.py`: `test_a_recovery_goes_on_with_two_new_machines_at_other_addresses`.

**Cost.** None.
