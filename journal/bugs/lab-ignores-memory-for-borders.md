# With borders, `nearly-full` never reached time 0

Bug G512. Fixed. Effect: tests.

**Found by** playing it with `--backbone borders`.

**How it showed.** Hosts closed sessions for want of memory and gave up shadows, and three customers stayed unprotected.

**Cause.** The file gave hosts 274 MB with borders, in place of 200. The lab judged them by 274, but wrote 200 into their node files: it laid out the fleet from the scenario as it was before `with_borders` had been applied.

Our first guess was the planner, which keeps no room for a border to grow. It does keep none. But the log of placements showed each host taken for full at 120 MB of tables, which is what 200 MB allow.

**Fix.** The fleet is laid out from the plan's scenario, on one machine and on several.

**The file's figure was wrong too.** With 274 MB the first drain was blocked, for want of room for two shadows (seed 33094). That figure allowed for the 85% to which a host is filled, but not for the factor of 1.1 between resident memory and what sandboxes count.
So it gave each host 57 MB more room, for a border's copy of 62, and the tables alone fill the hosts to 97%: no arrangement fitted. With 281 MB each has 62.6 MB more, and that seed passes. The figures for direct peering are as they were.

**Test.** `tests/scenarios/test_steps.py`: `test_hosts_are_given_the_memory_that_a_file_names_for_borders`.

**Cost.** None.
