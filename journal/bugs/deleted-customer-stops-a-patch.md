# A patch stops if a customer is deleted meanwhile

Bug G551. Fixed. Effect: drain.

**Found by** the audit, in `scripts/audit --tour racks --machines 19 --seed 96751`.

**How it showed.** `perch patch` ended with "there is no customer audit-8", after 3 of 15 nodes.

**Cause.** When the listing shows a reset, the patch asks that customer's sandbox who chose it. The customer was deleted between the two requests, and any refusal ended the patch.
So would one for a customer that had no owner at that moment.

**Fix.** A refusal is now a doubt: the patch takes no next step, and looks again. A deleted customer is then no longer listed, and one whose reset stays unexplained for 5 s stops the patch.
Overlooking only the 404 would have left the other refusals. The patch makes no other request for one customer.

**Test.** `test_a_reset_that_cannot_be_explained_stops_a_patch_unless_the_customer_was_deleted` in `tests/cli/test_answers.py`.
