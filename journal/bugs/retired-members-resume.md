# Two controllers that were revoked and renewed together could stay out for good

Bug Z33. Fixed. Effect: recovery.

**Found by** a tester.

**How it showed.** After `perch revoke` and `perch renew` of two controllers of three, both logged `voting`, yet were shown as silent and never led. When the
third was killed, the site had no leader.

**Cause.** The third had retired both members, and could remove neither. They restarted while there was no quorum, and so resumed on their disks. A member
that ran never looked whether it was retired, and nobody can dial one that is, so the two heard only the third. Their stores stayed closed, since only voters
that are not retired were counted.

**Fix.** A retired voter stops and joins afresh as soon as the others have a quorum without it, one at a time. To give it its URL back would have broken the argument
that [removals need no lock](../etcd-membership.md#the-rules). The store opens once the quorum, in which retired voters count, is a majority of the controllers.

**Test.** `tests/daemon/test_revoked_access.py`: `test_two_retired_members_that_resume_with_new_keys_join_afresh`,
`test_a_site_is_led_while_its_quorum_needs_a_retired_member`; `tests/daemon/standing_test.cc`: `OfTwoRetiredVotersOneAtATimeMakesWay`.

**Cost.** Once a controller has been revoked, each supervisor reads the list of members twice as often.
