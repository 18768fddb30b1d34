# A sole survivor's disk was of no use at another address

Bug A70. Fixed. Effect: recovery.

**Found by** a tester.

**How it showed.** All three machines were lost, and one disk was put into a successor at a new address. It forced its
cluster and said `voting`, but no other controller could join, and the site had no leader for good. The same happened
with a disk that was put into another controller.

**Cause.** `--force-new-cluster` keeps the member's peer URL. Joiners were sent to the old address, and if its
certificate was revoked the survivor retired its own member.

**Fix.** A sole survivor sets its member's URL to its own address before it calls itself a voter.

**Test.** The mark [has since been removed](../one-way-to-recover.md).
`tests/daemon/test_controller_recovery.py`: `test_a_disk_may_be_exported_in_another_machine`.

**Cost.** None.
