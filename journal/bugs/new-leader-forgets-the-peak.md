# After an election, a drain's dry run misses a shortage at the day's peak

Bug KN33. Fixed. Effect: drain.

**Found by** a reading of the project's own records, KN33.

**How it showed.** With scripted nodes, a dry run in a quiet hour named a shortage of packets a second. Under the next leader it named none.

**Cause.** [The peak](../planning-for-the-failure.md) was only in the leader's memory.

**Fix.** Each I/O node's record in etcd has its customers' rates at the peak, and the time. Nodes could not keep them, as a patch restarts them all, and earlier builds refuse a key that they do not know.

**Test.** `tests/controller/forgotten_state_test.cc`: `AfterAnElection.ADryRunStillGoesByThePeak`.

**Cost.** In a site that sets `capacity_pps`, a write for each I/O node whenever the peak has grown by 2%. A leader of an earlier build, or a restore, still forgets it.
