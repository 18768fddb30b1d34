# A host's key could report as another host's ended process, and ping as a running one

Bug A17, A18. Fixed. Effect: security.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** A17: a customer's owner restarted, and a bystander joined with the incarnation that it had had, which the customer's term
still named. The leader goes by incarnations when it asks who may report on a customer. A18: a bystander opened a stream to an owner in the name of its
shadow. Its pings counted as the shadow's, which would hide a cut between the two.

**Cause.** The leader compared a new incarnation only with the nodes' present ones. A host checked a stream's peer only at messages about a customer.

**Fix.** The leader also compares it with those in the terms. A host checks the peer before every message.

**Test.** `tests/controller/bystander_test.cc`: `DoesNotJoinAsAProcessThatATermStillNames`; the end of `tests/security/test_bystander_copy.py`.

**Cost.** The leader looks through the terms once for each new process.
