# No alert fired when hosts lost their RPKI caches or data

Bug DU8. Fixed. Effect: status.

**Found by** an independent test of durability and the operator's tools, DU8.

**How it showed.** `perch status` had `rpki_caches_lost` or `no_rpki_data`, and no rule covered either.

**Cause.** No metric told a host that lacked its caches from one in a site with none.

**Fix.** A host has the metric `rpki_problem`, for the alert `PerchRpkiLost`.

**Cost.** None.

**Test.** `tests/web/test_alerts.py`, `tests/interop/test_no_alert_for_rpki.py`.
