# Work on tables that no packet needs overloads a gate, and keeps it so

Bug NT3. Fixed. Effect: overload.

**Found by** `full-site-night`, with each gate's rounds and CPU time logged twice a second. [The runs](../nights-on-32-cores.md) are listed elsewhere.

**How it showed.** Just after full tables had changed their gate, three other gates, 70% busy until then, fell behind for 2 to 4 s with no time stolen. Their rounds took 2 ms in place of 0.4, and 900,000 packets were lost.
Another gate called itself overloaded for 31 s, though for most of that time it reached the end of its socket in nearly every round.

**Cause.** A gate's move changes the standby, and the former one discards its table. It freed 1,024 entries in each round, whether or not packets waited, and read its socket for only 0.4 ms in between.
In a profile, the seconds in which a full gate was freeing had about a quarter of its time in that.

And an overload ends once the node has had time to spare. A node that loads a table asked for its next round at once, so it never had. It also loads more slowly in an overload, which made that last longer.

**Fix.** A discarded table is freed only while no packet or chunk waits, 256 entries at a time. No table can meet its limit before the arena is half full, so from a third on it is freed as before.
In an overload, waiting chunks wake the node only once a millisecond.

**Test.** `tests/fib/vrf_test.cc`: `AreFreedOnlyInSpareTimeWhileThereIsRoom`. The end of the overload has no test of its own. It was seen only in the runs, where the longest overload fell from 31 s to 2.

**Cost.** A busy gate holds the memory of discarded tables for longer, up to a third of what its tables may have.
