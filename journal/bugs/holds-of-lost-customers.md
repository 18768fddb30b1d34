# The label and route targets of a customer that only etcd's lost writes knew were not held

Bug H2. Fixed. Effect: isolation.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** With scripted nodes. A customer was created after the backup, and deleted. After the restore, another
name was given its address and label, and another its route target, while routes to it could still have been alive. So it
was for such a customer that the restore itself deletes, and for a target that only the lost writes gave to a customer.

**Cause.** Neither the backup nor the old disk says what that customer had.

**Fix.** Each I/O node remembers its customers' labels and targets until 300 s after it has let them go (`io/label_log.cc`), and
tells a new leader. While an era gathers, the leader holds whichever the stored config does not give to that customer. The same name
may take them again at once. If those I/O nodes have restarted too, [all that is in doubt is held](holds-lost-with-io-nodes.md).

**Test.** `tests/controller/shared_targets_test.cc`: `HoldsAfterARestore.*`

**Cost.** An I/O node's first report to a leader is about 60 bytes longer for each customer. While an era gathers, no stored customer
can be given another route target. Afterwards one that was given up in the 300 s before the loss is held for 120 s again.

**Since then.** [Routes name their tenant](../tenant-marks.md), and targets are no longer held after lost writes. Labels still are.
