# The audit log records a clear as done, though it never happened

Bug KN31. Fixed. Effect: status.

**Found by** a reading of the project's own records, KN31.

**How it showed.** In the simulator, an owner was cut from the controllers, and one of its sessions was to be cleared. None was reset, and the audit log had the request with status 200.

**Cause.** [The record is committed first](../operator-commands.md), and is not amended. By that design a clear can also be done twice, if its answer and then both copies are lost; that has no test.

**Fix.** The record is committed with status 202, and gets the owner's result when that comes. A try that no owner answered, or that only repeated another, stays at 202.
The second clear after the loss of both copies is not mended. It is known only by reading: one try in the simulator did not show it.

**Test.** `tests/sim/audited_clear_test.cc`.

**Cost.** A second write to etcd, and a second line in the log, for each clear.
