# An old disk that no witness exposes can outvote an acknowledged write

Bug KN2. Limit. Effect: config.

**Found by** a reading of the project's own records, KN2.

**How it showed.** A write is on A and B while C is down. All stop, and B returns on a copy of its disk from any time between C's stop and the write. Nobody
who answers remembers more of B than that copy has. B and C can then elect a leader that lacks the write. With all three started together, the test of this
failed in 3 runs of 8.

**What was fixed.** That case had been taken for impossible too, but A is there to be asked. A controller whose member is not running now tells the
term and index at which its log ends. Without a quorum, just a majority start their members: those that run already, and then those with the
longest logs. The winner needs every vote among them, so it has the longest log. The others join once that quorum has committed an entry, or
after 10 s, lest a cut link or a hung member keep the site down. The same test passed 8 runs of 8.

**Why the rest cannot be.** Let there be three controllers, let no other node that has heard of the write survive, and let A stay down.
Take two histories. In the first, A and B store the write, and B's disk is then set back. In the
second, the power fails before the write is made, and A is destroyed. C was down throughout, so B and C have the same disks and hear the same
in both, and must act alike. In the second only a minority is lost, so they must elect a leader. So they do in the first, where the site goes on
without the write. A design escapes only by waiting for all three, for each write or at each start, or with a witness outside their disks.

**What that does not prove.** If a host or I/O node still runs the write, the histories differ, and a design could wait for A:
[it now does](nodes-expose-the-old-disk.md). Nor need the write be destroyed: when A returns, [its log is set aside](two-leaders-after-an-old-disk.md)
and kept. And with four controllers two majorities share two disks, so one old disk could hide nothing.

**Tests.** `tests/daemon/standing_test.cc`; `tests/daemon/test_unexposed_old_disk.py` has both cases.

**Cost.** After a restart of all controllers, the last member starts after the election and not before it. If the first ones cannot elect, the leader
comes up to 10 s later, and without this protection. Each start reads the last file of the log. A controller of an earlier release does not sit out.
