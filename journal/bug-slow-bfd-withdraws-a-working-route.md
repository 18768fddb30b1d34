# Adding slow BFD withdraws a static route that works

Bug CR5. Open. Effect: routing.

**Found by** an independent search for crashes and stalls, CR5.

**How it showed.** BFD with an interval of 10 s was added to a working static route, which was withdrawn for 2 s.

**Cause.** A session has 5 s to come up, whatever its interval.

**Until it is fixed.** Keep `interval_ms` at 1,000 or less.

**Test.** `tests/interop/test_slow_bfd_withdraws_a_working_route.py`. No fix has been tried.
