# The site is "healthy" with every session to the backbone down

Bug K17, N11, Q14. Fixed. Effect: status.

**Found by** a review from outside, at d166386.

**How it showed.** With the only reflector dead, or with a wrong `site.asn`, the status was `healthy` and exited 0.

**Cause.** The status never looked at sessions.

**Fix.** Owners report which reflectors they lack, and how many sessions to routers are up and have fallen. The status has `reflector_down`
for each reflector that a customer lacks, and `sessions_down` when two or more customers, and most of those behind one gate or switch, have
lost all their routers. One customer's own routers make no problem. `PerchSessionsDown` alerts on both.

**Test.** `tests/controller/health_test.cc`: `Health.NamesAReflector*`, `Health.IsLostWithTheRouters*`;
`tests/interop/test_health_without_sessions.py`: `test_status_notices_that_the_only_reflector_has_died`;
`tests/interop/test_honest_answers.py`: `test_a_site_whose_every_session_is_down_is_not_healthy`; `tests/interop/test_brief_promises.py`:
`test_a_site_is_not_healthy_while_no_customer_reaches_the_backbone`.

**Cost.** A few bytes in each owner's report. A site is `degraded` while a reflector has not been told of a new customer.
The status looks at every customer's sessions. [One case is left](election-forgets-fallen-routers.md).
