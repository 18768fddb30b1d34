# A revoked controller became an etcd voter again after a recovery

Bug X2b. Fixed. Effect: security.

**Found by** a review of the tests that [the new recovery](../one-way-to-recover.md) had replaced. It was in no release.

**How it showed.** controller-2 was revoked, and kept running. Every `data_dir` was emptied, as in a recovery.
controller-1 had `revoked.pem` beside its `node.yaml`, and controller-0 did not. controller-0 founded a cluster with all
three, and the revoked machine joined it again each time that controller-1 had expelled it.

**Cause.** Each controller knew only its own two copies of the list. The earlier recovery kept the survivor's
`data_dir`, and the copy in it. The new one dropped that copy, on the wrong guess that the other is always there.

**Fix.** A controller's answer at `/v1/etcd` holds its list, which another takes up before it starts its member.
The authority has signed
it and nothing is ever taken off, so a thief can neither forge nor undo anything. A founding needs an answer from every
controller, so the founder has the list if any honest controller has. The list and the revoked controller's answer can
come in the same round. A round that revokes anything is therefore thrown away, and made again on new connections.

| option | outcome |
| --- | --- |
| Tell the operator to leave `revoked.pem` in `data_dir` | Not enough, since a lost disk has none. Taken as well: it covers a site where no `/etc/perch` has the list. |
| Put the list in the backup | Not built. The restore comes after the founding, when the thief already votes. |
| Refuse to found while the lists differ in length | Not built. It needs the same exchange, and leaves the copying to the operator. |
| Pass the list on in every round, to running controllers too | Built first. In `perch replace-controller` the new machine's list made both voters restart their members while it was joining, and the site had no leader for 3 s. The old machine could no longer learn that it had been replaced, so `test_a_replaced_machine_that_comes_back_stays_out` failed. |
| **Take it up before a member founds, joins or resumes** | Chosen. No member is running then, so no connection has to be ended. |

**Not covered.** A running controller still needs the file, as do hosts and I/O nodes. So does a controller that starts
its member while none that has the list answers, which a founder cannot do.

**Test.** `tests/daemon/test_revoked_access.py`, where both failed before:
`test_a_revoked_key_stays_out_after_a_recovery_from_a_controller_that_has_lost_its_list` and
`test_a_revoked_key_stays_out_of_a_recovery_when_the_only_list_left_is_in_a_data_dir`.

**Cost.** `/v1/etcd` has a new key, so the list travels twice a second between each two controllers. Only one that is
waiting to start checks its signature.
