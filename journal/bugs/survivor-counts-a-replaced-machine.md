# A sole survivor counted a replaced machine toward its majority

Bug A59. Fixed. Effect: recovery.

**Found by** a developer.

**How it showed.** A controller had been replaced at another address, and the others had not been given their new files. The old machine was started on an empty disk. A marked controller then forced a cluster though neither true member answered, and the old machine led it.

**Cause.** [Z41's fix](survivor-asks-at-former-addresses.md) took a marked controller's `node.yaml` to be newer than its `record.json`.

**Fix.** It is newer only if the machine at the recorded address has been revoked since. The list that says so revokes that machine's predecessor too. An `insecure` site has no list, and goes by the mark as before.

**Test.** The mark [has since been removed](../one-way-to-recover.md).
`tests/daemon/test_controller_recovery.py`: `test_a_recovery_does_not_count_a_replaced_machine`.

**Cost.** A sole survivor needs the new `revoked.pem` as well as `node.yaml`. One that was off during the replacement, and has no new files, cannot know of it.
