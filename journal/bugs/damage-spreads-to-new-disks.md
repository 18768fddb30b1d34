# One flipped bit on one disk spread to every controller that rejoined

Bug XB4. Fixed. Effect: config.

**Found by** an independent test of the controllers' fixes, XB4.

**How it showed.** The member with the damaged key led Raft. After the other two had rejoined on empty disks, one after the other, the site had no leader and no disk could be exported.

**Cause.** Since [one matching voter was enough](damaged-voter-keeps-a-learner-out.md), a learner that was sent a snapshot always voted: it matches its sender.

**Fix.** Unless it matches every voter, the state in its copy must pass the checks of `perchd export`. If it does not, the learner logs the voters that it matches as damaged, has Raft's lead moved to a sound voter, and joins afresh. Merely refusing it would have kept it out for as long as the damaged member led.

**Tests.** `tests/daemon/test_damaged_disk.py`.

**Cost.** One more read of the database when a voter differs or is away; after a damaged snapshot, a change of Raft's leader and a second join. A snapshot still carries damage that the digest does not cover: to events, or to etcd's own revision numbers. Under a leader that keeps no digest, only unreadable and misplaced records are seen. Only the log names the damaged voter.
