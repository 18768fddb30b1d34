# The return of an outvoted controller gave the site two leaders

Bug AP3. Fixed. Effect: config.

**Found by** an independent test of the API's clients and the upgrade, AP3.

**How it showed.** B, on [an old copy of its disk](unexposed-old-disk.md), and C had gone on without a write. A returned with it. A then
led beside the others' leader, and each acknowledged changes that the other never had. Or A's member stayed `starting` for good, with no
reason given.

**Cause.** B had voted twice in one Raft term, so different entries had one term and index. Raft took the logs for equal, and A applied
later entries to another database. With different terms, A's committed entries could never be matched. Only learners were compared with the
others.

**Fix.** Before a member counts as voting, the leader's key at its revision is compared with that of the other running members, and again in
each round until a majority has agreed. If one differs it waits; if a majority does it joins afresh, and its log is kept in `set-aside-N`.
No controller uses a member that it has not heard to be voting. A member that cannot follow the log answers no request, so it cannot be
compared: it joins afresh after 30 s beside a voting majority, which is safe whatever held it up. Comparing all keys, as for a learner,
would have delayed every restart by a read of the whole database.

If none of the others' members can be asked, it votes meanwhile, lest a cut link keep the site down. A controller of 0.2.0 makes no
comparison, and uses any member.

**Tests.** `tests/daemon/test_unexposed_old_disk.py`, `tests/interop/test_two_leaders_after_an_old_disk.py`.

**Cost.** Three reads at the start of a member. A sound member that takes over 30 s to resume beside a majority is copied anew.
