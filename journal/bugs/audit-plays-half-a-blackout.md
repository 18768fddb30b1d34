# The audit played only a part of a blackout

Bug C16. Fixed. Effect: tests.

**Found by** a tester.

**How it showed.** `routers_never_return` should kill all eleven nodes. It killed nine in seed 86401, and five in seed 93118, where it left the routers alone.

**Cause.** Each machine decided whether to take part by asking the controllers, just before the episode. One that was late found them dead already, and stayed out.

**Fix.** That episode needs no seats, so every machine plays it without asking, as with the loss of all hosts. No whole audit has been run with this. The plain `kill_everything` still asks, and can still miss a late machine.

**Test.** `tests/audit/test_episodes.py`: `test_a_late_machine_still_plays_the_blackout_after_which_no_router_returns`.

**Cost.** The episode is played even if the site is not well, and may then hide the harm of the fault before it.
