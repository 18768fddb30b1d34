# A circuit that a file shuts down is shown with the reason of an earlier `perch disable` that was undone

Bug ZF4. Fixed. Effect: status.

**Found by** an independent test of the fixes to the page, ZF4.

**How it showed.** A disable with the message "unpaid" was rolled back, and a later apply set `shutdown: true`. The API gave "unpaid" as the reason.

**Cause.** Only `perch enable` ended a reason.

**Fix.** A reason is shown only if the circuit was shut down in every version of the customer's config since.

**Test.** `tests/interop/test_old_reason_of_a_circuit.py`.

**Cost.** To show a reason, the controller decodes what the customer's later revisions replaced. Once the history has dropped one of those, the reason is only in `perch history`.
