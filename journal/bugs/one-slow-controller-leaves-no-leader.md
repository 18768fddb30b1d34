# One slow controller of three leaves the site without a leader, and changes are refused

Bug QU1. Open. Effect: config.

**Found by** an independent tester.

**How it shows.** `perch apply` is refused, or takes 11 to 32 s, and the status says `no_leader`. Each sound controller says that it cannot reach a majority, so nothing points at the slow one. A slow disk does the same, less steadily.

**Trigger.** The link of the controller whose etcd member leads Raft gets a queue of 300 ms each way, and loses nothing. The same delay at another controller does no harm.

**Cause,** as read. The slow member's heartbeats come steadily, so etcd holds no election, and nothing else moves Raft's lead. A write through another member crosses that link four times.
`EtcdStore` gives up on a member after 300 ms (`kTicksUntilLate`) and cancels the write, so the leader steps down. `Election::kTakeover`, 1 s, is also less than such a write.

**Until it is fixed.** Stop the slow controller, or cut it off. The other two then take changes.

**Test.** `tests/interop/test_one_slow_controller_leaves_no_leader.py`. It takes three minutes, and is skipped if etcd holds an election by chance.
