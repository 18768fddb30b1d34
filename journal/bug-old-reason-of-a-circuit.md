# A circuit that a file shuts down is shown with the reason of an earlier `perch disable` that was undone

Bug ZF4. Open. Effect: status.

**Found by** an independent test of the fixes to the page, ZF4.

**How it showed.** A disable with the message "unpaid" was rolled back, and a later apply set `shutdown: true`. The API gave "unpaid" as the reason.

**Cause.** Only `perch enable` ends a reason.

**Until it is fixed.** Compare the revision that the reason names with `perch history`.

**Test.** `tests/interop/test_old_reason_of_a_circuit.py`. No fix has been tried.
