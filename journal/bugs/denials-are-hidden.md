# One client with a stale token hides a revoked token's attempts from the audit log, and a revoked token is never named

Bug GD9. Fixed. Effect: security.

**Found by** an independent test of the guards, GD9.

**How it showed.** Beside one client with a stale token, at most 2 of a revoked token's 10 tries were recorded, with no name.

**Cause.** All answers of 401 share one ration of the audit log.

**Fix.** A revoked or suspended token is named, and denials are rationed by token and address.
There were three more ways to hide or forge a record. A flood within its ration pushed all others out, in four minutes for denials, and so did 4,000 changes that changed nothing: now 500 earlier records of each kind are kept too, and the token with the most of those loses one first.
A node could be named beyond the record's 300 bytes, behind repeats of another: now repeats are dropped, and each field is cut by itself. And `DELETE /v1/tokens/noc deleted=true` read as a revocation: now a path's spaces are escaped.

**Test.** `tests/controller/tokens_apart_test.cc` and `tests/interop/test_denials_are_hidden.py`.

**Cost.** Up to 2,000 more records in etcd. A token can still push out its own earlier records; the shipped log has them.
