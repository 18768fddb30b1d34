# The audit took the routes that must go, when every host is dead, for false withdrawals

Bug R24. Fixed.

**Found by** a tester.

**How it showed.** `scripts/audit --tour kill_all_hosts` failed in two runs of two, from the moment at which promise 4 wants the routes gone.

**Cause.** It excuses a withdrawal only once a session has ended. With no host to answer, no capture shows an end.

**Fix.** For that purpose a session is also over a hold time after Perch's last message on it. The fault must still be one that allows a withdrawal. Perch is unchanged.

**Test.** `tests/audit/test_excuses.py`: `test_a_session_that_nobody_closed_is_over_a_hold_time_after_its_last_message`.

**Cost.** The audit excuses that much more.
