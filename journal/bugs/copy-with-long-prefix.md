# A copy with a prefix longer than 128 wrote past an array on the receiving host's stack

Bug G12. Fixed. Effect: security.

**Found by** a review from outside, at d166386.

**How it showed.** `table_copy_fuzz` found it under the sanitizers.

**Cause.** The loader did refuse the length, but the receiver compiled the prefix list, or the policy, before it asked
whether loading had failed.

**Fix.** A prefix list, a policy, an edit, the ledger and a config are each used only if they loaded whole. A term's
action must be a known one, and `PrefixSet` asserts its lengths.

**Test.** `tests/routing/malformed_copy_test.cc`: `MalformedCopy.*`, which needs no sanitizer.
The input that found it is in the corpus of `table_copy_fuzz`.

**Cost.** None known.
