# A follower that ran through a sole-survivor step could overlook the new leader's pulse

Bug A57. Fixed. Effect: recovery.

**Found by** a developer.

**How it showed.** By reading [the fix of Z40](follower-of-a-lost-history.md), and then in a unit test. The follower deposed a leader that was in a long step. It has not been seen on real processes.

**Cause.** It forgot the revision of the last pulse only if that of the leader key had not risen. The new leader key can lie between the lost one and the lost pulse.

**Fix.** It forgets it at every change of the leader key.

**Test.** `tests/controller/election_test.cc`: `HeedsAPulseThatHasNotReachedTheRevisionOfALostOne`.

**Cost.** None.
