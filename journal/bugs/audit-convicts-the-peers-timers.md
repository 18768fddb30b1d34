# The audit took the routes that must go, when every host is dead, for false withdrawals

Bug R24. Fixed. Effect: tests.

**Found by** a tester.

**How it showed.** `scripts/audit --tour kill_all_hosts` failed in two runs of two, from the moment at which promise 4 wants the routes gone.

**Cause.** It excuses a withdrawal only once a session has ended. With no host to answer, no capture shows an end.

**Fix.** For that purpose, while every host is dead, a session is also over when the peer's timers run out: a hold time, and the restart time that Perch offered, after Perch's last message on it, less 2 s. A first fix left out the restart time, and excused any silent session. A review found that too wide, and it missed a doctored record. The fault must still be one that allows a withdrawal. Perch is unchanged.

**Test.** `tests/audit/test_excuses.py`: `test_the_routes_of_a_session_that_nobody_closed_go_when_the_peers_timers_run_out`.

**Cost.** The audit excuses that much more.
