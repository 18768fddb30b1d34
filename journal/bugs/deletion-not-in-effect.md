# A deleted customer goes on forwarding, and neither `--wait` nor the status says so

Bug Q12, N16b. Fixed. Effect: status.

**Found by** a review from outside, at d166386.

**How it showed.** With its gate and owner cut off from the controllers, a deleted customer kept its sessions and packets. `perch rollback
--wait` printed "in effect".

**Cause.** The status looked only at stored customers, and `--wait` did not wait for deletions.

**Fix.** A deletion is in effect once all the customer's I/O nodes have let it go, which etcd already recorded, or all its hosts have. Until
then the status names it as `config_not_in_effect`, it counts in `customers_behind_config`, and `--wait` waits for it.

**Test.** `tests/controller/health_test.cc`: `Health.NamesADeletion*`, `Health.ADeletionThatTheHosts*`;
`tests/interop/test_brief_promises.py`: `test_a_deletion_that_is_not_in_effect_is_named_by_the_status`;
`tests/interop/test_honest_answers.py`: `test_a_rollback_is_not_in_effect_while_a_customer_that_it_deletes_still_routes`.

**Cost.** `GET /v1/customers` may have `deleting`. A new leader does not know the hosts, so it names the deletion until a dead I/O node is
back or fenced.
