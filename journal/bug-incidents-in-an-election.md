# `perch incidents` fails during an election, and calls the site unreachable

Bug OP15. Open. Effect: status.

**Found by** an independent test of the operator's tools, OP15.

**How it showed.** During an election `perch incidents` exited 1, and called the site unreachable.

**Cause.** It hurries as if there were other sites to show.

**Until it is fixed.** Run it again.

**Test.** `tests/interop/test_incidents_in_an_election.py`. No fix has been tried.
