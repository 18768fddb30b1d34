# Releases that behave differently make shadows useless, and a drain does not say so

Bug M15. Open.

**How it showed.** With one host planted to differ, its copies diverged 62 times, and a drain onto it ended as done with customers
unprotected.

**Cause.** The journal holds inputs, so releases must behave alike. Nothing tests that, and the planner goes on choosing a host whose copies
diverge.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/cli/test_two_releases.py`: `test_a_drain_ends_or_says_why_not`.

**Until it is fixed.** Run the lab with both releases before you patch, and stop at the first `diverged` event.
