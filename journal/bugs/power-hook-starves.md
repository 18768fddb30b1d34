# When the power hook hung for some nodes, others were never asked

Bug G8. Fixed. Effect: recovery.

**Found by** a review from outside, at d166386.

**How it showed.** Of 41 awaited nodes, 7 were not asked once in 50 s.

**Cause.** They were asked in the same order each round, and no more than 32 at once.

**Fix.** Questions beyond 32 wait in order for their turn. A leader has one question open for each process.

**Test.** `tests/interop/test_slow_power_hook.py`: `test_the_hook_is_asked_about_every_awaited_node`.

**Cost.** None known.
