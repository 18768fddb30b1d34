# When a gateway PE with BFD is shut down or rebooted, half of the Internet traffic is lost for 115 s

Bug BD3. Open. Effect: routing.

**Found by** an independent test of the borders, BD3.

**How it showed.** One of two gateway PEs closed its session and went dark. Half of the flows went to it for 115 s.

**Cause.** A border heeds BFD only while the session is established, and so not once the routes are stale.

**Until it is fixed.** Withdraw a gateway PE's default routes before you shut it down.

**Test.** `tests/interop/test_border_ignores_bfd_in_a_restart.py`. No fix has been tried.
