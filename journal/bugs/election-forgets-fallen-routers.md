# An election made a site "healthy" whose routers had not returned after a start from config

Bug P6. Fixed. Effect: status.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** With scripted nodes. Two customers were started from config, their routers stayed away, and the status said
`sessions_down`. Under the next leader it no longer did.

**Cause.** A sandbox that starts from config has no session that has fallen. Only the leader's memory said that one was once up.

**Fix.** The customer's term record in etcd says so.

**Test.** `tests/controller/health_test.cc`: `Health.IsStillLostWithRoutersThatNeverReturnAfterAnElection`, `ARouterThatComesUpAsItsCustomerIsDeletedLeavesNoRecord`.

**Cost.** One more write to etcd in each customer's life. The term record's format has changed.
