# A patch back to 0.2.0 stops half way if the borders are large

Bug ZF1. Fixed. Effect: drain.

**Found by** an independent test of [the upgrade step for large borders](bug-upgrade-stalls-a-borders-hosts.md), ZF1.

**How it showed.** With four hosts and borders of 4.8 MiB, the third host could not be drained. Both borders were then on the last two.

**Cause.** The leader copied no such border between the two builds, whichever way the site was going.

**Fix.** A patch tells the leader which hosts it has done, now also in its dry runs. If one of those runs 0.2.0, the site is going back. A border's seat that must
leave its host, and has no host of its own build left, then moves there live.

**Tried.** Letting any drain of an upgraded host do so was argued. On the way up, that would have turned a drain that is blocked into one that resets sessions.

**Test.** `Borders.ThatAreLargeMoveLiveInAPatchThatTakesTheHostsBack` and `tests/interop/test_way_back_with_large_borders.py`.

**Cost.** Hosts [stall](bug-upgrade-stalls-a-borders-hosts.md) while a border is on both builds, as they do under a leader of 0.2.0. A drain by hand says nothing of the direction, and is still blocked.
