# A gate that had been overloaded called its paths lossy or lost

Bug OV2. Fixed. Effect: overload.

**Found by** `gate-drained-at-peak`, as part of [LX5](drain-of-a-gate-overloads-the-others.md), and by `site-small-machines`.

**How it showed.** From 1.2 s after its socket had last overflowed, a gate called eleven paths lossy, though the lab had dropped nothing. The leader moved all its customers, which overloaded the other gates, and one of those did the same.
On small machines a gate that dropped datagrams for their age called twenty paths down.

**Cause.** A probe counts as lost when the same router answers a later one, and no loss counted within a second of an overflow. But a switch's 32 routers are probed in turn, so a loss came to light three seconds or more after the probe.
And a gate that is behind is excused for a silent path while frames come from that switch. One that is 0.75 s behind drops them unread, so it saw none.

**Fix.** A loss does not count if the socket has overflowed since a second before that probe was sent. A gate that is so far behind that it drops unread takes every switch for heard.

**Test.** `tests/io/reachability_test.cc`: `RepliesThatThisNodeDroppedMakeNoPathLossyWhenTheirRoutersAreNextAsked`, `NorHasOneThatIsSoFarBehindThatItDropsItAllUnread`.

**Cost.** A gate that stays 0.75 s behind with its probes' replies does not find a path that is truly lost.
