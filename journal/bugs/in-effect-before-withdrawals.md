# A revision was reported in effect before its withdrawals had been sent

Bug R9. Fixed. Effect: status.

**Found by** a review from outside, at d166386.

**How it showed.** An import policy rejected 100,000 routes while a reflector paused for 5 s. The revision was reported
with 87,004 withdrawals unsent.

**Cause.** Only sweeps were waited for, and not the change log or a backlog.

**Fix.** When the table has been through a config it notes the end of the log. The revision waits until each peer has
read that far, and has been once round its backlog. Sessions that keep flapping no longer keep the table from being
through it.

**Test.** `tests/bgp/in_effect_test.cc`: `InEffect.*`. `tests/routing/table_test.cc`:
`ARevisitEndsThoughOtherRoutesAreFlushedWithoutEnd`.

**Cost.** Such a revision waits up to 10 s for a peer that does not read, as one of an export policy did. The layout of
a copy changed.
