# The audit log records a clear as done, though it never happened

Bug KN31. Open. Effect: status.

**Found by** a reading of the project's own records, KN31.

**How it showed.** In the simulator, an owner was cut from the controllers, and one of its sessions was to be cleared. None was reset, and the audit log had the request with status 200.

**Cause.** [The record is committed first](operator-commands.md), and is not amended. By that design a clear can also be done twice, if its answer and then both copies are lost; that has no test.

**Until it is fixed.** Look in `perch show history` for the clears that took place.

**Test.** `tests/sim/audited_clear_test.cc`. No fix has been tried.
