# A reflector that restarted late was sent End-of-RIB before any route

Bug R8. Fixed. Effect: routing.

**Found by** a review from outside, at d166386.

**How it showed.** The only reflector came back after 101 s of its 120, and a far router lost 45,000 of 50,000 live
routes.

**Cause.** End-of-RIB was forced 100 s after the session fell, to clear stale routes that a restarted reflector does not
have.

**Fix.** If its OPEN has the R bit, the 100 s count from its return.

**Test.** `tests/bgp/early_end_of_rib_test.cc`: `EarlyEndOfRib.IsNotSentToAReflectorThatComesBackLateInItsRestartTime`.
`tests/interop/test_late_reflector.py`, with BIRD.

**Cost.** None known.
