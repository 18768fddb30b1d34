# No alert fires when both borders have lost all their sessions to the backbone

Bug OP6. Open. Effect: status.

**Found by** an independent test of the operator's tools, OP6.

**How it showed.** Both reflectors were killed, and after 20 s no alert was even pending.

**Cause.** No packaged rule reads `perch_border_sessions_down`.

**Until it is fixed.** Add an alert on `perch_border_sessions_down`.

**Test.** `tests/interop/test_no_alert_for_border_peers.py`. No fix has been tried.
