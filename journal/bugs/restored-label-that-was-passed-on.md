# A restore can give a customer back a label or a route target that the lost writes had passed on, if the I/O nodes have restarted too

Bug A13. Fixed. Effect: isolation.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** With scripted nodes. After the backup a customer is deleted, and five minutes later another is given its address
and label by hand. Then etcd's disks are lost and the I/O nodes restart. The restore starts the first customer at once, while other
PEs may still send the second's packets to that label. So it is with a route target, even one that the first customer had only given up:
a tester saw its router get the stranger's routes from BIRD, after a loss of power and a restore.

**Cause.** No disk and no process of the site knows of the second customer.

**Tried.** It was given up, with a proof: what is left of the site is bit for bit what is left when nothing changed after the backup, so
the only safe rule keeps every restored customer down for 300 s. That considers only what the restore can do.

Keeping hand-written labels in a range of their own, and holding back only customers that have one, was considered. But
the labels that are handed out cover all 20 bits, configs already have hand-written ones anywhere, and a site that writes all its
labels by hand would stay down for five minutes after each such restore. A new label for each restored customer would
make its own config file invalid.

**Fix.** For targets, [routes name their tenant](../tenant-marks.md). Packets do not, so a label is never passed on: at its address, a
deleted customer's label is refused to every other tenant, and is not handed out. Then the lost writes cannot have done it.
A restore or a rollback may still bring back what was once accepted, after the 300 s.

**Test.** `tests/controller/shared_targets_test.cc`: `CoverALabelOfTheBackupThatTheLostWritesHadPassedOn` and
`PassedOnTarget.LeaksNoRouteThoughTheIoNodesHaveRestarted`. They had asked that the customer stay down; now they ask that nothing
leak. With BIRD, `tests/interop/test_tenants.py`.

**Cost.** One record in etcd for each of the last 10,000 deleted customers; older labels are forgotten. A backup has the newest that
fit into 256 kB. An operator who reuses an address must give another of its million labels, or none.
