# A damaged key hid a customer from the export and from the next leader

Bug OS6. Fixed. Effect: config.

**Found by** an independent test of what Perch assumes of the kernel and etcd, OS6.

**How it showed.** After one flipped bit in a key, `perchd export` wrote a backup with two of three customers, and reported success.

**Cause.** Each value had a checksum, but nothing showed that a record was missing, or that an earlier version had taken its place.

**Fix.** The leader key, which every transaction rewrites, now has the sum of a hash of each key and value of the state. An election carries it
over. The export and a new leader both check it; such a leader gives way to a controller with another member. A count of the customers
would have missed earlier versions and all other records. A digest in a key of its own would go stale under a leader of an earlier release,
which drops this one instead. Without a digest the export still names a record that lies outside the prefix. It also warns if the log
builds on a version of a key that the database lacks.

**Tests.** `tests/controller/damaged_state_test.cc`; `tests/interop/test_export_misses_a_damaged_key.py`.

**Cost.** A new last field of the leader's record, and a hash for each key in the leader's memory. Records can no longer be edited in etcd by
hand, unless `history-lost` is put too. A disk that an earlier release wrote last has no digest.
