# The token of a deleted or sold customer was listed as valid

Bug QO8. Fixed. Effect: security.

**Found by** an independent tester.

**How it showed.** `/v1/whoami` answered 200, and the name could not be given to a new token. It read no customer.

**Cause.** `Catalog::revoke_tokens()` left out the deletions.

**Fix.** It revokes those too.

**Cost.** Tokens of customers that an earlier release has deleted stay listed until they are revoked by hand. They read nothing.

**Test.** `ADeletedOrSoldCustomersTokenIsRevoked` in `tests/controller/whole_config_test.cc`.
