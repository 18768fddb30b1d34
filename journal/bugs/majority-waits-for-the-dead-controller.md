# Two good controllers of three did not regain a quorum while the third was down

Bug RF1. Fixed. Effect: config.

**Found by** an independent test of recent fixes, RF1. It came with [the fix for ZB1](nodes-expose-the-old-disk.md), and was never released.

**How it showed.** Controller A was away during a change. C then died, and A came back. A did not start its member, and said that a host knew of writes on no disk that answers, though B had them all.
The site had no leader until C returned or B was restarted.

**Cause.** A running member counts as lacking a write until it has read its log, which it did once etcd's status named no leader. But each call asks etcd to fail if it has no leader, so no such status came.

**Fix.** That error counts as having no leader too.

**Test.** `tests/interop/test_majority_waits_for_the_dead_controller.py`.

**Cost.** None.
