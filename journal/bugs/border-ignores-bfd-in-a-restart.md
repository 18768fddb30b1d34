# When a gateway PE with BFD is shut down or rebooted, half of the Internet traffic is lost for 115 s

Bug BD3. Fixed. Effect: routing.

**Found by** an independent test of the borders, BD3.

**How it showed.** One of two gateway PEs closed its session and went dark. Half of the flows went to it for 115 s.

**Cause.** A border heeds BFD only while the session is established, and so not once the routes are stale.

**Fix.** The border names that peer's PEs to its clients as doubted, and they use those routes as a last resort. To flush them, or tag them LLGR_STALE, would withdraw live routes from routers whenever a reflector's BFD restarts with its BGP.

**Test.** `tests/border/restart_test.cc`: `ClientsHearWhenBfdFailsToAReflectorWhoseRoutesAreStale`. On real processes, `tests/interop/test_border_ignores_bfd_in_a_restart.py`.

**Cost.** One more notice to a client for each such PE. Older builds ignore it.
