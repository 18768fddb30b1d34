# Two releases side by side

Topic: operating. A site has one format, which the leader chooses from what its nodes speak.

**The problem.** There was one format number, and only equal numbers could share a customer. So the drain that patching
rests on could never cross a release. Worse, nothing tied the number to the layout: BMP had just added a field to the
site's config and one to BGP's saved state, and the number was still 1. We took the tree before that (75463f0) as
format 1.

## Who chooses the format

These were argued, not tried.

- *Each pair negotiates.* But an owner writes one journal for all its followers, and a follower that takes over passes
  its tail on. Each batch would be needed in several formats.
- *Each customer has its own.* It would let half a site use a new feature, but BMP is site-wide, and an operator would
  have 30,000 answers to "can I roll back?".
- *The site has one*, chosen by the leader. We took this. It is a function of the nodes' records and the config, so
  there is nothing to store or to get out of step, and a rollback needs no command.

The announcement takes time to arrive, so nodes report what they write, and an old node is seated only beside those
that have changed. Between releases, `Hello`'s old field now means the *oldest* format spoken, so an old controller
takes a new host for one of its own; and a new host that is told no format writes 1.

**Never drop a field silently.** A collector may be gone from the config while a sandbox still closes its connection.
A copy in format 1 would lose that connection. So the saver notices when it leaves out something that is not empty, and
the writer goes up a format. The old reader refuses, and asks again later.

**A batch is written twice at an old format**: in the newest as inputs come, then again when it closes. Only then is it
known what it holds. This costs nothing at the newest format. We did not measure what it costs at the other.

**Bundles stay at 1.** Their layout has not changed, their first byte is outside the seal, and a restarted process must
say that its predecessor is gone before it has heard a leader. A release that changes them has that to solve.

**Controllers go forward only.** Writing etcd's records at the site's format would mend that, but a node's record must
hold its newest format exactly while the site is at the old one. Left undone.

## What was measured

A `perchd` built from 75463f0, unchanged, beside one from 04f427e, in the lab: 21 customers, 84 sessions, 23,728 routes,
with churn and config changes. A script in place of `perchd` chose the build by the node's name.

| run | moves | failed | packets | lost | resets |
| --- | --- | --- | --- | --- | --- |
| two old hosts and an old gate, new controllers; drain the old, then the new | 64 | 0 | 241,789 | 0 | 0 |
| all nine nodes old, patched one at a time, controllers last | 67 | 0 | 263,839 | 0 | 0 |

No replay failed in either log. In the second the site rose to 2 by itself.

That is less than it seems. The journal holds inputs, so releases must *behave* alike as well, and these two builds
have nearly the same BGP. A changed timer or order of updates will make followers of the other release diverge. The
digest catches that and the move fails safely, but the drain is then stuck: such a change must be conditional on the
format too, and a sandbox does not yet know the format while it runs. The tests cannot show it, as their "old" nodes
are today's code held at format 1, and the golden files are never replayed.

[Checkpoints](checkpoints-between-builds.md) have since ended that, and batches have no format any more.

To see that the tests can fail, we had hosts ignore the site's format for batches (three of the four site tests failed),
and added a field to BGP's state without a format (four golden tests failed).
