# Two hosts that stall for 2 s lose all their shared customers' sessions

Bug Q9, L4. Open.

**How it showed.** 560 sessions were reset, though their hold time was 9 s.

**Cause.** The leader gives up both copies after 1.5 s of silence, and starts a replacement from config.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/interop/test_brief_promises.py`:
`test_two_hosts_that_stall_for_less_than_the_hold_time_reset_no_session`; `tests/scenarios/test_known_bugs.py`: `hosts-stall-together`.

**Until it is fixed.** Do not pause or migrate two hosts' machines at once.
