# A gate that was short of CPU was taken for dead as it first met its hosts

Bug Z1. Fixed. Effect: overload.

**Found by** a developer, with the project's own tests and scenarios.

**How it showed.** With 37 nodes on one core, 2 starts in 14 had a failover or a few repairs, all within a second or two of the first placement. None followed them.

**Cause.** There were three.

1. The deputy's timer was first set in a round that had emptied the fabric's socket. A gate that was behind from the start sent no notice at all.
2. Until two nodes have checked each other's certificates they have no key, so no notice can pass. Each reported the other's silence, and the leader acted on it.
3. The gate checked 34 certificates in one round, which took it 40 ms of CPU and up to 1 s. It sent the leader no report meanwhile.

**Fix.** The deputy's timer runs from its start. A node says which silent peers have never answered it. The leader does not count such a silence for its first 3 s while that peer reports, and
either says that it is still trying or has not got to the order yet. A node does not count it while it is itself behind, and checks four certificates in a round at most.

**Test.** `tests/runtime/deputy_test.cc`: `SpeaksForAThreadThatWorksOnButIsBehindFromTheStart`; `tests/node/fabric_busy_test.cc`: `ThatHasYetToBeMetIsNotBlamedForOurBacklog`,
`MeetsACrowdOverSeveralRoundsHoweverLongEachTakes`; `tests/controller/overload_test.cc`: `AGateThatIsStillMeetingItsHostsIsNotReplacedAtOnce`;
`tests/scenarios/test_overload.py`: `test_a_site_that_is_only_short_of_cpu_fails_nothing_over`.

**Cost.** Two nodes that have never met and are cut off from each other are known to be so when the later of them says it, and not the earlier. If one is behind with its work, that can take 3 s.
