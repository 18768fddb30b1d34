# A patch stopped at a host that was alone on one of two machines

Bug C11. Fixed. Effect: drain.

**Found by** a tester.

**How it showed.** After [Z60](drain-puts-both-copies-on-one-machine.md)'s fix, `perch patch` said "host-0 cannot be drained: only one machine is left for its owner and its shadow", and could not be made to go on.

**Cause.** That fix blocks a plain drain but not a patch's. The dry run by which a patch chooses its next nodes did not say that it was a patch's.

**Fix.** It says so.

**Test.** `tests/cli/test_answers.py`: `test_a_patch_rehearses_the_drain_that_it_will_make`.

**Cost.** None. An older `perch` stays blocked in such a site.
