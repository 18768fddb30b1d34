# A live upgrade resets sessions, and its drains do not finish, in a site of the brief's size

Bug LD6. Open. Effect: drain.

**Found by** an independent test under load, LD6.

**How it showed.** In a site of 2,500 customers, the drain that followed the first upgraded host did not end. Four sessions were
reset, and 76 moves failed.

**Cause.** Between two builds each checkpoint saves and loads a whole border in one step, so both its hosts stall again and again.

**Until it is fixed.** Upgrade a large site in a quiet hour, and expect sessions with fast BFD to be reset.

**Test.** `tests/interop/test_upgrade_stalls_a_borders_hosts.py`. No fix has been tried. [Copies go in slices](bug-border-works-in-one-step.md), but a released build saves and loads only whole borders.
So for the upgrade from one, the leader would have to keep a border's owner and shadow on one build.
