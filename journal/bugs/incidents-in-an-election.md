# `perch incidents` fails during an election, and calls the site unreachable

Bug OP15. Fixed. Effect: status.

**Found by** an independent test of the operator's tools, OP15.

**How it showed.** During an election `perch incidents` exited 1, and called the site unreachable.

**Cause.** The command asked as if of a fleet, in which no site's election is waited for.

**Fix.** `ask_each` hurries only if there are several sites. That mends `perch check` too.

**Test.** `tests/cli/test_reading_events.py` and `tests/interop/test_incidents_in_an_election.py`.

**Cost.** With one site that is really unreachable, these commands take 5 s to say so, as the others do.
