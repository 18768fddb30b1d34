# A site whose config took over a second to load never had a leader again

Bug S2. Fixed. Effect: config.

**Found by** a review from outside, at d166386.

**How it showed.** After one restart of the leader of 2,500 customers with 900 policy terms each, every winner was
deposed while it loaded.

**Cause.** The heartbeat came from the thread that loads, and a second without one ends the lead.

**Fix.** Loading, requests, commits and the sending of config are each a `LongStep` (`src/controller/store/ledger.h`),
during which another thread writes a pulse. It beats only while the leader's thread uses its core, and for 60 s of CPU
time at most. To slice each of these steps instead would have let others see a catalog that is half changed. The site is
[bounded](large-backup.md), with each router behind each switch counted. The wait for the nodes' reports begins when
the load has ended.

**Test.** `tests/daemon/test_large_state.py`, `test_the_site_has_a_leader_again_after_its_leader_restarts`;
`tests/daemon/etcd_store_test.cc`, `APulseBeatsOnlyForALeaderThatIsWorkingAndNotForEver`.
Its case with 900 policy terms now stops at the bound; the one with 64 switches fails if the pulse is taken out.

**Cost.** The leader makes no repair during a long step. One that spins for ever inside such a step is replaced after 60
s, not 1 s. A site as large as the one that showed the bug is past the bound.
