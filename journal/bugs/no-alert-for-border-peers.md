# No alert fires when both borders have lost all their sessions to the backbone

Bug OP6. Fixed. Effect: status.

**Found by** an independent test of the operator's tools, OP6.

**How it showed.** Both reflectors were killed, and after 20 s no alert was even pending.

**Cause.** No packaged rule reads `perch_border_sessions_down`.

**Fix.** PerchSessionsDown also reads `perch_border_sessions_down` and `perch_borders_down`, and the first counts by the status's own rule, so a disabled peer pages nobody.
The runbook's `evpn_session_down` had no metric, and has one now. `routes_refused` and `border_lacks_routes` raise the new PerchRoutesDropped.

**Test.** `tests/web/test_alerts.py` takes each problem out of the runbook, and `tests/controller/alert_figures_test.cc` shows the leader's series rising. `tests/interop/test_no_alert_for_border_peers.py` has a real Prometheus.

**Cost.** None.
