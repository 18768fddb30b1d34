# A revoked admin token came back at the next election, and ended the valid one

Bug X7. Fixed. Effect: security.

**Found by** a review from outside, at d166386.

**How it showed.** A token made by `perch token create` was named in `admin_token_sha256`, and later revoked. The next leader
took it for a new `admin`.

**Cause.** A revoked hash was remembered only if it had first come from a node's file.

**Fix.** Every revoked hash is kept. Beyond 50,000 records, only admins' and the one that the file names are.

**Test.** `test_a_revoked_token_that_a_node_file_names_stays_revoked` in `tests/daemon/test_revoked_access.py`;
`CannotBeMadeAgainUnderAnyLeader` in `tests/controller/revoked_tokens_test.cc`.

**Cost.** A record in etcd for each revoked token, of 100,000 in all. A revoked token cannot be made again.
