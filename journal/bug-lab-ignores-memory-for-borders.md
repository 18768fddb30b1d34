# With borders, `nearly-full` never reached time 0

Bug G512. Fixed. Effect: tests.

**Found by** playing it with `--backbone borders`.

**How it showed.** Hosts closed sessions for want of memory and gave up shadows, and three customers stayed unprotected.

**Cause.** The file gives hosts 274 MB with borders, in place of 200. The lab judged them by 274, but wrote 200 into their node files: it laid out the fleet from the scenario as it was before `with_borders` had been applied.

Our first guess was the planner, which keeps no room for a border to grow. It does keep none. But the log of placements showed each host taken for full at 120 MB of tables, which is what 200 MB allow.

**Fix.** The fleet is laid out from the plan's scenario, on one machine and on several.

**Test.** `tests/scenarios/test_steps.py`: `test_hosts_are_given_the_memory_that_a_file_names_for_borders`.

**Cost.** None.
