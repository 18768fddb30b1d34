# A leader that was frozen through a sole-survivor step could write once over its successor

Bug Z48. Fixed. Effect: config.

**Found by** a developer.

**How it showed.** By reading [the fix of Z40](follower-of-a-lost-history.md), and then in a unit test. It has not been seen on real processes: the old leader must wake in the 200 ms in which the new leader's key has the very revision that its own had.

**Cause.** A leader's writes depended only on the revision of the leader key, and a sole survivor uses revisions again.

**Fix.** They depend on the key's value too, which names the leader and its generation.

**Test.** `tests/controller/ledger_test.cc`, which fails without the fix; `tests/daemon/etcd_store_test.cc`: `ComparesAndSets`.

**Cost.** One more comparison in each transaction.
