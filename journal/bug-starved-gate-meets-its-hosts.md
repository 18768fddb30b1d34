# A gate that is short of CPU can be taken for dead as it first meets its hosts

Bug Z1. Open.

**How it showed.** With 37 nodes on one core, 2 starts in 14 had a failover or a few repairs, all within a second or two of the first placement. None followed them.

**Cause.** The gate checks 34 certificates in one round, which took it 40 ms of CPU and 0.7 s. Until it has checked a host's it has no key, so its deputy can tell that host nothing
([L8](bug-busy-site-does-not-settle.md)). The host reports the silence, and the leader acts on it.

**Tried.** Notices now begin as soon as a peer has been met, and a round may take 250 ms of CPU and not 50. Before that, 3 starts in 5 failed. Left to try: a silence of a peer that has never been heard should not count
against it while the leader hears that peer.

**Test.** Expected to fail now and then: `tests/scenarios/test_overload.py`: `test_a_site_that_is_only_short_of_cpu_fails_nothing_over`.

**Until it is fixed.** Give each I/O node a core of its own. The site settles by itself.

**Cost.** None known.
