# A static route with BFD at 3 x 100 ms outlives its router for 4 s, if another user of the session has `multiplier: 1`

Bug CR6. Fixed. Effect: routing.

**Found by** an independent search for crashes and stalls, CR6.

**How it showed.** A route with BFD at 3 x 100 ms was withdrawn 4 s after its router was cut off.

**Cause.** `config::faster_of` takes 1 x 1,500 ms for the faster of the two.

**Fix.** A shared session has the shortest interval, and the multiplier that comes nearest to the shortest detection time.

**Test.** `BfdUsers.ASharedSessionHasTheShortestInterval`, and `tests/interop/test_shared_bfd_takes_the_slower_timers.py`.

**Cost.** None.
