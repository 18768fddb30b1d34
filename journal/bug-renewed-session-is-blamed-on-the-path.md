# A session that border B restarts by itself is shown as timed out

Bug G550. Open. Effect: status.

**Found by** the audit's tour `borders`, in the hosts' logs.

**How it showed.** Once B had recovered from a restart, each of its sessions to the outside went down with `by=path` and
"connection timed out". The paths were sound. [The manual](../docs/sessions.md) tells the operator to suspect the circuit or the router.

**Cause.** B aborts those sessions on purpose, to offer its full restart time again. The history does not tell that abort from a timeout.

**Test.** `tests/interop/test_border_shutdown.py`: `test_a_session_that_border_b_renews_is_not_the_paths_fault`.

**Until it is fixed.** Ignore a `bgp_down` of `border:b` that comes with its `recovered` event. The session is back in about a second, and its routes stay.
