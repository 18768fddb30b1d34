# A deleted customer goes on forwarding, and neither `--wait` nor the status says so

Bug Q12, N16b. Open.

**How it showed.** With its gate and owner cut off from the controllers, a deleted customer kept its sessions and packets. `perch rollback
--wait` printed "in effect".

**Cause.** The status looks only at stored customers, and `--wait` does not wait for deletions.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/interop/test_brief_promises.py`: `test_a_deletion_that_is_not_in_effect_is_named_by_the_status`;
`tests/interop/test_honest_answers.py`: `test_a_rollback_is_not_in_effect_while_a_customer_that_it_deletes_still_routes`.

**Until it is fixed.** Count a deletion as done only while no node is `silent`.
