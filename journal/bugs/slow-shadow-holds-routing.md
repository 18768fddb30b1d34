# A slow shadow holds up routing for 25 s

Bug O13. Fixed. Effect: overload.

**Found by** a review from outside, at d166386.

**How it showed.** With the shadow's host stopped 90% of the time, announcements took 25 s. The documents allow 2 s.

**Cause.** The bound was on the age of the oldest batch that was not replayed, which the brake itself kept low, so it never let go.

**Fix.** The owner adds up the time for which it has waited with work in hand, and waits no more at 2 s. Only time with nothing to do earns
that back, as only then have the peers' queues emptied. It then outruns the shadow, goes on alone and says so (bug O3).

**Test.** `tests/scenarios/test_steps.py`: `test_a_slow_shadow_holds_up_routing_for_two_seconds_at_most`; `tests/host/brake_test.cc`:
`Brake.*`.

**Cost.** In a long burst, such as a full table, a shadow that is over 2 s slower than its owner is left behind, and the customer is
unprotected until it has caught up.
An owner that is never idle earns nothing back, so a shadow that is always a little slower stays behind until it is replaced.
