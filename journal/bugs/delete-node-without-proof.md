# `perch delete node` took a refused connection for proof, and one VNI served two customers

Bug N15. Fixed. Effect: isolation.

**Found by** a review from outside, at d166386.

**How it showed.** A firewall rejected the leader's connections to a deleted customer's nodes. Deleting its gate and
standby freed its VNI, on which it still had a session.

**Cause.** A node that refuses connections counts as gone, and the handler then fenced it.

**Fix.** Deleting a node fences only processes that are proven to have ended. It is refused while a term, a VNI or an
era waits for any other process of that name. A gate's confirmation is now stored, so a later leader does not wait for
it again.

**Test.** `tests/interop/test_honest_answers.py`: `test_a_refused_connection_is_no_proof_for_delete_node`;
`tests/controller/era_wait_test.cc`: `IsNotEndedByDeletingANodeThatRefusesConnections`

**Cost.** A stopped node that is still awaited must be fenced before it is deleted.
