# A live upgrade resets sessions, and its drains do not finish, in a site of the brief's size

Bug LD6. Obsolete. Effect: drain.

**Found by** an independent test under load, LD6.

**How it showed.** In a site of 2,500 customers, the drain that followed the first upgraded host did not end. Four sessions were
reset, and 76 moves failed.

**Cause.** Between two builds each checkpoint saves and loads a whole border in one step, so both its hosts stall again and again.

**What is fixed.** Between this build and later ones, a checkpoint has only the tables and peers that have changed (`border/difference.h`,
`tests/border/checkpoints_test.cc`). A follower of an earlier build's owner keeps its whole checkpoints unread, and loads the last when it takes over.

On the way from 0.2.0, a leader of this build copies no border of 4 MiB or more to or from a host of that release (`controller/planning/placement.cc`). The border
loses its shadow, and restarts gracefully on an upgraded host when its last host is upgraded. So no whole checkpoint is made.

**What is left** is an upgrade whose leader still runs 0.2.0, as in a plain `perch patch`, and the way back. Those hosts save and load only whole borders. With 30,000 RDs
one such step takes up to 315 ms, which ends a BFD session at 3 x 100 ms by itself.

By the step, with 30,000 RDs, no host stalled for over 19 ms, and there was no failover. With 2,500 customers every drain ended, and no router was reset, no packet lost and no
route withdrawn. But the lab counted 8 failed moves of 3,187, in one run on three shared cores. Their cause has not been traced.

**What was tried.**

- An owner that sent a shadow of the earlier build checkpoints only for handovers. The leader moved that lagging shadow from host to host, two
  drains of four did not finish, and six routers of eight were still reset.
- A leader that gathered both borders on the last two hosts of 0.2.0. No router was reset, but each copy between two such hosts stalled them for up to 190 ms,
  which made 19 failovers among eight customers.
- A leader cannot restart a border by itself, since a gate takes a term from a living owner only for a host that has a copy.

**Outcome.** The cause is in 0.2.0, from which [no later release than 0.2.1 takes over](../one-release-back.md). It remains a hazard of the step between those two.

**In that step.** Upgrade the controllers first, and then the hosts [by hand](../../CHANGELOG.md#upgrading-from-020).

**Cost.** Each large border restarts once. From the drain of its first host until then, it has no shadow. A hello has one more field.

**Test.** `tests/interop/test_upgrade_stalls_a_borders_hosts.py` showed what was left, and now begins on 0.2.1. The step is in tests/interop/test_upgrade_step_for_large_borders.py (of 0.2.1) and
`tests/controller/borders_test.cc`.
