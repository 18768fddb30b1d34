# A BIRD or GoBGP reflector that restarts while one sandbox is absent blacks out every VPN

Bug R29. Fixed. Effect: routing.

**Found by** a tester.

**How it showed.** A customer had been deleted since the reflector's config was printed. The reflector crashed and was back in a second. From 115 s on no router had a backbone route: until 241 s with BIRD, and still at 250 s with GoBGP.

**Cause.** A reflector that restarts passes on nothing until every client is back or its timer ends. The printed config left that at 240 s and 360 s, and sandboxes keep its routes for 115 s.

**Fix.** The printed config sets 60 s, as it did for FRR.

**Test.** `tests/interop/test_reflectors.py`: `test_a_reflector_that_restarts_gives_up_on_a_sandbox_in_time`, which only `scripts/interop` runs.

**Cost.** A sandbox that takes over 60 s to send its table to a restarted reflector has the rest withdrawn from the others meanwhile. If one is absent, a reflector that was down for over 55 s still begins too late: after 80 s, routes were missing for 27 s.
