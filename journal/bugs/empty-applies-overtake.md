# Applies that changed nothing made `perch confirm` fail

Bug GD17. Fixed. Effect: recovery.

**Found by** an independent test of the guards, GD17.

**How it showed.** While eight connections kept applying a stored customer, up to 3 of 10 confirmations used up their ten tickets.

**Cause.** Every accepted apply overtook the requests that are about all config.

**Considered.** Leaving no receipt for such an apply. A late rollback could then undo what it had been told was stored.

**Fix.** Its receipt has only what it names. The catalog shows what an edit would change before it stores it, and the edit is overtaken if a
later receipt names any of that.

**Test.** `Ticket.IsNotOvertakenByAnApplyThatChangesNothingAndThatItLeavesTrue`, and the pairs of `LateRequest` whose later request changes
nothing, in `tests/controller/late_request_test.cc`; `tests/interop/test_empty_applies_fail_a_confirmation.py`.

**Cost.** A look-up for each changed customer.
