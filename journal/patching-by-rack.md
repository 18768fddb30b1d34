# Patching a rack at a time

Topic: operating. `perch patch --by rack` takes every role of a rack in one wave, after asking whether the rest could lose another. It waits out failures that it cannot have caused, and goes on past resets that routers chose.

## The problem

A drain takes seconds and a reboot five minutes, so the number of waves decides a night's length. A site of 34 hosts, 27 I/O nodes and 3
controllers takes 34 waves with `--at-once 2`, which is nearly three hours. A larger `--at-once` takes nodes of all racks in turn, and
so has no bound on what one more failure would cost. And among thousands of routers some always reset a session, each of which stopped the patch.

## Decisions

**The rack is the wave,** since placement already assumes that a rack fails as one. A rack's controller goes with it. A second controller in the
same rack follows alone. With three controllers, a rack lost during a wave can thus cost the quorum until the wave is back. Nothing that forwards or
fails over needs a leader, so the patch waits for one. The alternative, controllers afterwards, adds three waves to five.

**A shortage refuses the patch,** before anything is touched and again before each wave. A warning was the other choice, but nobody reads
the output of a nightly job. `--allow-short` is for a site of two racks, or one that is too full, whose operator prefers the risk.

**Failures.** Patching by node stops at any other node's failure. By rack, the failure of a node that is yet to be patched only holds up the next wave: the
patch cannot have caused it. That of a patched node stops it, even if a whole rack goes at once, since a bad build on the first rack looks the same.

**Whose reset it was.** Only what the router says or does by itself counts as its own: a Cease for a shutdown, a reset, a change of config or a limit; an
UPDATE that is wrong; or closing a connection that was in good health. A router that falls silent looks like one that Perch has cut off, and so stops the patch. So does
a bare close on a session with BFD, since some routers end a session that way when BFD expires.

The patch asks a customer's sandbox for the cause only when its count of resets has risen. A second count in every host's report would have cost more, for a rare question.

**Tests.** `tests/interop/test_patching_by_rack.py`; `tests/interop/test_patching.py`: `test_a_router_that_resets_its_own_session_does_not_stop_it`.
