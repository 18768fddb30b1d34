# Three of five controllers took no change after a sole survivor

Bug A71. Fixed. Effect: recovery.

**Found by** a tester.

**How it showed.** Four disks of five were lost, and two machines were still away. The survivor and two empty controllers
all voted, but the site had no leader, and the status said that they could not reach a majority.

**Cause.** The store opens only when etcd's quorum is a majority of the configured controllers. Three voters have a quorum
of two, so it took a fourth. Seven controllers needed six.

**Fix.** The rule stays. If a majority of the controllers vote in such a cluster, and it is still too small 5 s after
a member's start, that member adds a *placeholder*: a voter that is retired from the start. Three of four is a majority of
five. Its URL follows from the list of members and etcd refuses a URL twice, so controllers that act at once add only one. It
is removed like any [retired voter](../etcd-membership.md), when enough others have joined.

**Test.** `tests/daemon/test_etcd_membership.py`:
`test_three_of_five_go_on_from_a_first_start_with_a_quorum_of_three`; `tests/daemon/standing_test.cc`:
`PlaceholdersMakeTheQuorumOfAnyMajorityExactlyAMajority`.

**Cost.** If one of those three loses its disk before a fourth has joined, a majority of the disks is lost again, and the step
must be repeated. An older release takes a placeholder for a voter that is down, so do the step with one release on all controllers.
