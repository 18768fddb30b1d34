# A customer's token could read the name of another customer

Bug A22. Fixed. Effect: security.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** A restored customer was held back, since its route target had been another's. Its `problem` said whose, also to its own token.

**Cause.** The view of a customer was the same for every role.

**Fix.** A customer's token is told only that its customer cannot be started yet.

**Test.** `tests/controller/shared_targets_test.cc`: `HeldBackCustomer.IsNotToldWhomItWaitsFor`

**Cost.** None known.
