# A live upgrade resets sessions, and its drains do not finish, in a site of the brief's size

Bug LD6. Open. Effect: drain.

**Found by** an independent test under load, LD6.

**How it showed.** In a site of 2,500 customers, the drain that followed the first upgraded host did not end. Four sessions were
reset, and 76 moves failed.

**Cause.** Between two builds each checkpoint saves and loads a whole border in one step, so both its hosts stall again and again.

**What is fixed.** Between this build and later ones, a checkpoint has only the tables and peers that have changed (`border/difference.h`,
`tests/border/checkpoints_test.cc`). A follower of an earlier build's owner keeps its whole checkpoints unread, and loads the last when it takes over.

**What is left** is the way from 0.2.0, whose hosts save and load only whole borders. With 30,000 RDs one such step takes up to 315 ms, which ends a BFD session
at 3 x 100 ms by itself.

**What was tried.** An owner that sent a shadow of the earlier build checkpoints only for handovers. The leader moved that lagging shadow from host to host, two
drains of four did not finish, and six routers of eight were still reset. A leader that keeps a border on one build has not been tried. It would need the controllers upgraded first.

**Until it is fixed.** Upgrade a large site from 0.2.0 in a quiet hour, and expect sessions with fast BFD to be reset. Take a border's two hosts
last, and in one wave, so that it runs on two builds only briefly.

**Test.** `tests/interop/test_upgrade_stalls_a_borders_hosts.py`.
