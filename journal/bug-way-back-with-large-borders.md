# A patch back to 0.2.0 stops half way if the borders are large

Bug ZF1. Open. Effect: drain.

**Found by** an independent test of [the upgrade step for large borders](bug-upgrade-stalls-a-borders-hosts.md), ZF1.

**How it showed.** With four hosts and borders of 4.8 MiB, the third host could not be drained. Both borders were then on the last two.

**Cause.** The leader copies no such border between the two builds, and cannot know which way the site is going. The rule stays, since without it the way up resets customers' sessions.

**Until it is fixed.** Take the controllers back first. If the patch has stopped, take them back, and use `--resume`. Do not go on with `--unprotected`, which restarts both borders together.

**Test.** `tests/interop/test_way_back_with_large_borders.py`. No fix has been tried.
