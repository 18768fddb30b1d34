# After a join that was given up, a change was acknowledged on one disk of three

Bug F11. Fixed. Effect: config.

**Found by** a review.

**How it showed.** Three controllers were first started while a firewall dropped etcd's peer port. `perch apply` succeeded
after 17 s on etcd 3.4.23, and after 3 s on 3.5.16. Only the founder's disk had the change, and it was lost with that disk.

**Cause.** A controller that joins again first retires its last member, by changing its URL. etcd's `MemberUpdate` replaces
all of a member's Raft attributes, so it also clears the learner flag in the list, though Raft still gives that member no
vote (etcd issue 21694). We counted two voters, took the quorum for two, and opened the store. Raft's quorum was one.

**Tried.** These were argued, and not built.

| option | why not |
| --- | --- |
| Remove a learner without retiring it | Its promotion may be on its way. The removal then takes away a voter on whom another controller has counted. |
| Ask etcd for Raft's own voters | No call gives them. |
| Count only members that are not retired | Three of five with a retired voter have a true quorum of three, and would refuse all changes. |
| Give retired learners a new URL | Those that the last release retired would still count. |

**Fix.** The new URL goes to retired *voters*: `unix://retired-voter-ID:0`. The old form now means "may be a learner", which is
just as true of what the last release left. The store opens by the least that the quorum can be, and a member makes way by the
most. The rule for removing members is unchanged.

Our first draft stopped there, and on paper it could lock a site for good. Three running voters of five, with two true voters
under the old URL, look like a quorum of two. A placeholder would make six voters and a quorum of four. So a member in doubt is
removed first, whenever a placeholder could otherwise raise the quorum above a majority.

An older test then failed: a site stayed without a leader while its quorum needed a true voter that ran under the old URL. So a controller
now records that its member was listed as a voter at its real address, and its word ends the doubt. The last release recorded no such thing.

Three relatives were found by reading, and fixed too:

- The store, once open, stayed open. After `etcdctl member remove` of two members, the third acknowledged alone. It now follows
  the list, which a voter reads twice a second. Nothing guards that half second, so do not change the members by hand.
- Correcting a learner's URL, after a revocation, made a false voter with a real address. Such a learner is now retired.
- A running learner that was evicted took the cleared flag for its promotion. It now joins afresh.

That last fix first held only for a learner whose controller had seen it learn. On a loaded machine, in a first start of five, one
was evicted 1 s after it was added. It said `voting` for good, and three running controllers had no leader. The check now holds from
the join on.

**Test.** `tests/daemon/test_etcd_membership.py`: `test_a_founder_acknowledges_nothing_alone_after_joins_that_were_given_up`,
`test_nothing_is_acknowledged_once_the_other_members_have_been_removed_by_hand` and
`test_voters_that_an_earlier_release_retired_like_learners_leave_a_quorum_of_three`. The last relative has
`test_a_learner_that_is_evicted_while_it_starts_joins_again`, and the one before it has no test of its own.

**Other ways for a running majority to stay without a leader.** After that first start, we went through the states of the list
in which three of five controllers say that they vote. A placeholder needs three
voters that are not retired, and a retired member made way only after a revocation. So nothing ever changed once the third was:

| state | how it came about | now |
| --- | --- | --- |
| An evicted learner that took itself for a voter | It resumed while the others had no quorum, and so missed the check above. | It joins afresh. |
| A true voter under the old URL | An eviction arrived just after its promotion. | It joins afresh. |
| A learner that never asked for promotion | A new member lists itself as a voter until it has applied its own addition. | The list is read after a commit. |

While the store is closed, a retired member stops if the sure voters have a quorum without it (`keeps_store_closed`). It gives up its log only
after they have committed without it, and otherwise resumes. The rule that opens the store is unchanged. Two simpler ways fail on paper.
The rule for revocations counts every abandoned join as a voter, so the member would never go. And a placeholder that counted on a
retired voter could arrive after that voter had given up its log, leaving two votes for a quorum of three.

The tests are `test_three_of_five_go_on_although_one_resumes_as_an_evicted_learner` and
`test_three_of_five_go_on_although_one_was_evicted_just_after_its_promotion`. The third row comes from reading alone, and has none.

**Why sound learners were evicted.** With eight first starts of five on four busy cores, three stayed without a leader before these fixes, and one
still failed with the rules above: two members seem to have been evicted just after their promotions, and kept making way together. A controller measured its 5 s
of patience from the start of its own wait, so it then evicted any learner that was newer than the answers that it had from the others. Each learner
now gets the whole patience, and a silent controller 5 s from its last answer (`test_a_controller_that_has_waited_long_gives_a_new_learner_its_time`).
All eight then passed.

A controller at first saved its record of being a voter half a second after it said that it voted. One that was retired and killed in between
stayed in doubt, and its site had no leader. The record is now saved first (`test_a_controller_has_recorded_its_vote_by_the_time_that_it_says_so`).

One state remains, which now takes a controller that is silent for 5 s, or learns for 60 s, just as it is promoted.
If the quorum needs a true voter whose controller never saw it listed as one, or counts such a voter that is down,
the list cannot show that it is a majority. A retired member that runs then tries every 5 s to make way, and changes are refused until another controller is back.

**Cost.** A site of five that is upgraded while only three vote, and a voter is retired, refuses changes for about 5 s. One whose
majority needs a running voter that the last release retired refuses them until another controller is back.
