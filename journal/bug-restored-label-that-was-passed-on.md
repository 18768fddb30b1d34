# A restore can give a customer back a label or a route target that the lost writes had passed on, if the I/O nodes have restarted too

Bug A13. Open. Effect: isolation.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** With scripted nodes. After the backup a customer is deleted, and five minutes later another is given its address
and label by hand. Then etcd's disks are lost and the I/O nodes restart. The restore starts the first customer at once, while other
PEs may still send the second's packets to that label. So it is with a route target, even one that the first customer had only given up:
a tester saw its router get the stranger's routes from BIRD, after a loss of power and a restore.

**Cause.** No disk and no process of the site knows of the second customer.

**Tried.** Given up, with a proof. What is left of the site is bit for bit what is left when nothing changed after the backup, so any
rule acts alike in both. The only rule that is safe here keeps every restored customer down for 300 s. It would do so after each
loss of a whole site, for config that is safe unless somebody reused a label by hand. That breaks the promise that a restore brings
the customers back, in nearly all cases for the sake of this one. And for a target no wait would help, as the second customer's other
sites use it for good. [H3](bug-holds-lost-with-io-nodes.md) guards all that is not in the stored config.

**Test.** `tests/controller/shared_targets_test.cc`: `CoverALabelOfTheBackupThatTheLostWritesHadPassedOn` and
`PassedOnTarget.IsNotReturnedThoughTheIoNodesHaveRestarted`, expected to fail

**Cost.** None known.

**Until it is fixed.** Take a backup whenever you give a customer's former label or route target to another. If yours is older than
such a change, take the deleted customer, or the target, out of it before you restore it.
