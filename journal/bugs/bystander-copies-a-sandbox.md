# The key of any host could fetch any customer's sandbox, with its BGP passwords

Bug G2, M1. Fixed. Effect: security.

**Found by** a review from outside, at d166386.

**How it showed.** With the key of a host that had never run, one `Fetch` to an owner returned a copy with the
`md5_password` in it.

**Cause.** A host served `Fetch` and `Follow` to whoever had a host's certificate.

**Fix.** It serves them only to a host of the customer's terms, or to a learner that the leader's `Assign` names.
Whenever the terms change, followers that are named no more are dismissed. A stolen key still reads the customers that
the leader places on its host.

**Test.** `tests/security/test_bystander_copy.py`: `test_a_bystander_is_given_no_copy`.

**Cost.** `Assign` names the learners, so a move sends each host one more. A learner that asks before its source has
heard of it tries again after 100 ms, or copies from the owner in place of the shadow.
