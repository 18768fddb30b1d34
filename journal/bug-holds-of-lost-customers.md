# The label and route targets of a customer that only etcd's lost writes knew are not held

Bug H2. Open.

**How it showed.** With scripted nodes. A customer was created after the backup, and deleted. After the restore, another
name was given its address and label, and another its route target, while routes to it could still have been alive. The
same holds for such a customer that the restore itself deletes. No packets were sent.

**Cause.** Neither the backup nor the old disk says what that customer had.

**Tried.** [The backup's own holds](bug-restore-forgets-holds.md) are kept. To hold every hand-written label and target
for 300 s in a new era would be safe, but would keep the lost customers themselves from being applied again, which is
the next step of any recovery; it was not built. Gates could remember what they have let go, and report it.

**Test.** `tests/controller/shared_targets_test.cc`: `CoverACustomerThatOnlyTheLostWritesKnew`, expected to fail

**Cost.** None known.

**Until it is fixed.** For 5 minutes after a restore or a sole survivor, give no customer a hand-written label or route
target that another customer had before the loss.
