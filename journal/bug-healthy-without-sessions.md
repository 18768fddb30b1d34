# The site is "healthy" with every session to the backbone down

Bug K17, N11, Q14. Open.

**How it showed.** With the only reflector dead, or with a wrong `site.asn`, the status was `healthy` and exited 0.

**Cause.** The status never looks at sessions.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/interop/test_health_without_sessions.py`: `test_status_notices_that_the_only_reflector_has_died`;
`tests/interop/test_honest_answers.py`: `test_a_site_whose_every_session_is_down_is_not_healthy`; `tests/interop/test_brief_promises.py`:
`test_a_site_is_not_healthy_while_no_customer_reaches_the_backbone`.

**Until it is fixed.** Alert on the reflectors' own count of sessions, and check `perch get customers --troubled`.
