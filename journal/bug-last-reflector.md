# A route of a crashed sandbox can live for 225 s if the last reflector dies while it holds that route as stale

Bug T1. Open.

**How it showed.** In virtual time: a sandbox is lost with no replacement, and 100 s later, before it has withdrawn the
routes, so is the only reflector that is left. Other sandboxes keep those routes for 115 s more.

**Cause.** A reflector does not tell its clients which of its routes are stale, so a sandbox cannot know for how long
one has been dead.

**Tried.** The time for which a lost reflector's routes are kept was [cut to 115 s](bug-dead-reflector.md), which covers
crashes from the reflector's loss on. To cover earlier ones it would have to be under 10 s, and every restart of a sole
reflector would then drop all live routes, which `tests/interop/test_late_reflector.py` forbids. Having reflectors tag
stale routes as long-lived would tell the two apart, but takes FRR 8.4 quadratic time. Neither was built.

**Test.** `tests/bgp/dead_reflector_test.cc`: `DeadReflector.TheLastOneDoesNotProlongARouteThatItHeldAsStale`, expected
to fail.

**Cost.** None known.

**Until it is fixed.** Run two reflectors that do not fail together, and do not restart the last one within two minutes
of losing both hosts of a customer.
