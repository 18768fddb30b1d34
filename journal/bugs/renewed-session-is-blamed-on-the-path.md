# A session that border B restarts by itself is shown as timed out

Bug G550. Fixed. Effect: status.

**Found by** the audit's tour `borders`, in the hosts' logs.

**How it showed.** Once B had recovered from a restart, each of its sessions to the outside went down with `by=path` and
"connection timed out". The paths were sound. [The manual](../../docs/sessions.md) tells the operator to suspect the circuit or the router.

**Cause.** B aborts those sessions on purpose, to offer its full restart time again. The history does not tell that abort from a timeout.

**Fix.** The abort is recorded as Perch's doing, "the sandbox restarted".

**Test.** `tests/border/restart_test.cc`: `ItsRenewedOfferIsNotBlamedOnThePath`. On real processes, `tests/interop/test_border_shutdown.py`.

**Cost.** None.
