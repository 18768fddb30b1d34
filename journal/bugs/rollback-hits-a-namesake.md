# Undoing a customer's deletion in one site deleted its namesake in another

Bug QO15. Fixed. Effect: config.

**Found by** an independent tester, at 2e35e728.

**How it showed.** `ams/acme` was deleted by mistake. `perch rollback --customer acme` undid the creation of `fra/acme`, named no site, and exited 0.

**Cause.** A bare name was looked for among the customers that exist, though a rollback is about those that did.

**Fix.** For `rollback`, `confirm` and `history`, a site counts if its history has the name. A busy site's history is short, so `GET /v1/history?customer=` also tells of the last 20,000 deletions. Answers name their site.

**Test.** `tests/cli/test_which_site.py`, `test_a_site_that_has_deleted_a_customer_could_be_meant_by_a_rollback` and `test_every_answer_to_a_change_names_its_site`.

**Cost.** One more read of each site that lacks the customer. A leader of 0.3.0 tells only of its last 100 revisions. One of 0.2.1 lists every customer's, so its site always counts.
