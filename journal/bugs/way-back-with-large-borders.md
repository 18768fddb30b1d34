# A patch back to 0.2.0 stops half way if the borders are large

Bug ZF1. Obsolete. Effect: drain.

**Found by** an independent test of [the upgrade step for large borders](upgrade-stalls-a-borders-hosts.md), ZF1.

**How it showed.** With four hosts and borders of 4.8 MiB, the third host could not be drained. Both borders were then on the last two.

**Cause.** The leader copies no such border between the two builds, and cannot know which way the site is going. The rule stays, since without it the way up resets customers' sessions.

**Outcome.** The cause is in 0.2.0, from which [no later release than 0.2.1 takes over](../one-release-back.md). It remains a hazard of the step between those two.

**In that step.** Take the controllers back first. If the patch has stopped, take them back, and use `--resume`. Do not go on with `--unprotected`, which restarts both borders together.

**Tried.** The leader took a host that a patch had left with 0.2.0 as the sign of a way back, and let borders move there. The patch then finished, but
[a patch that changed no build reset customers' sessions](patch-of-a-mixed-site-is-taken-for-the-way-back.md). That was worse, so it was undone.
A fix needs to know which build each host had before the patch, also after a change of leader.

**Test.** `tests/interop/test_way_back_with_large_borders.py`.
