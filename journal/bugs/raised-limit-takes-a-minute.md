# After its limit was raised, a customer with partners lacked routes for up to a minute

Bug FW8. Fixed. Effect: outage.

**Found by** an independent test of forwarding, FW8.

**How it showed.** The config was in effect, and the discarded routes came back 53 s later. No release had it.

**Cause.** A change of `limits` released a session that was held down, but no discarded PE.

**Fix.** It now does, and so does the removal of the last partner.

**Test.** `tests/bgp/shed_pes_test.cc`: `AsksForThemAgainWhenItsLimitIsRaised`; `tests/interop/test_raised_limit_takes_a_minute.py`.

**Cost.** None.
