# One request with a body of many objects froze the leader for 23 s

Bug X8. Fixed. Effect: security.

**Found by** a review from outside, at d166386.

**How it showed.** An operator's `DELETE /v1/patch/x` with 1 MB of `[{},{},...]` cost the leader its lead.

**Cause.** The JSON parser is quadratic when it is given a callback, which bounded the depth. The audit log parsed even
a body that the handler ignored.

**Fix.** The depth is checked in one pass beforehand (`parse_shallow`). Any request that carries no config is refused if
its body is over 64 kB.

**Test.** `tests/daemon/test_operator_token.py`, `test_a_body_of_many_objects_does_not_hang_the_leader`.

**Cost.** None known.
