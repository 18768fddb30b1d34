# An upgrade wipes the incident of a dead switch

Bug ZD3. Fixed. Effect: status.

**Found by** an independent test of what operators are told, ZD3.

**How it showed.** A switch died under the last release and cost a session. Once the controller was upgraded, `perch incidents` had nothing.

**Cause.** That release stores no sessions' events. The sandbox repeats them to the new leader, but a repeated event could open no incident, lest a dropped one come back.

**Fix.** It can, unless it is older than the last ten incidents. The last 256 faults of paths that nobody is known to have felt are kept for it.

**Test.** `Incident.ThatOnlyCostSessionsIsRecoveredFromWhatASandboxRepeats`, and `tests/interop/test_upgrade_forgets_a_switchs_incident.py`.

**Cost.** None.
