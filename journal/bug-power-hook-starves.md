# When the power hook hangs for some nodes, others are never asked

Bug G8. Open.

**How it showed.** Of 41 awaited nodes, 7 were not asked once in 50 s.

**Cause.** They are asked in the same order each round, and no more than 32 at once.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/interop/test_slow_power_hook.py`: `test_the_hook_is_asked_about_every_awaited_node`.

**Until it is fixed.** Give the hook a short timeout of its own.
