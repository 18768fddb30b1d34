# An old disk that no witness exposes can outvote an acknowledged write

Bug KN2. Limit. Effect: config.

**Found by** a reading of the project's own records, KN2.

**How it showed.** A write is on A and B while C is down. All stop, and B returns on a copy of its disk from just before the write. Nobody
remembers more of B than that copy has. B and C can then elect a leader that lacks the write. With all three started together, the test of this
failed in 3 runs of 8.

**What was fixed.** That case had been taken for impossible too, but A is there to be asked. A controller whose member is not running now tells the
term and index at which its log ends. Without a quorum, just a majority start their members: those that run already, and then those with the
longest logs. The winner needs every vote among them, so it has the longest log. The others join once that quorum has committed an entry, or
after 10 s, lest a cut link or a hung member keep the site down. The same test passed 8 runs of 8.

**Why the rest cannot be.** Let A stay down, and take two histories. In the first, A and B store the write, and B's disk is then set back. In the
second, the power fails before the write is made, and A is destroyed. C was down throughout, so B and C have the same disks and hear the same
in both, and must act alike. In the second only a minority is lost, so they must elect a leader. So they do in the first, where the write is
lost. A design escapes only by waiting for every controller, for each write or at each start, or with a counter outside the disk that cannot be set back.

**Tests.** `tests/daemon/standing_test.cc`; `tests/daemon/test_unexposed_old_disk.py` has both cases.

**Cost.** After a restart of all controllers, the last member starts after the election and not before it. If the first ones cannot elect, the leader
comes up to 10 s later, and without this protection. Each start reads the last file of the log. A controller of an earlier release does not sit out.
