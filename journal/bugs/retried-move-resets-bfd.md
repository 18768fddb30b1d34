# A retried move reset BFD

Bug O9, K14. Fixed. Effect: drain.

**Found by** a review from outside, at d166386.

**How it showed.** At 3 x 40 ms or faster, or with a lower multiplier at the router, a handover that was called off reset sessions.

**Cause.** A hold could always last 100 ms, whatever silence BFD allowed, and was called off up to 5 ms late. Meanwhile the sandbox's own
detection time, which the router's multiplier sets, ran on, and the held BFD packets waited behind data.

**Fix.** A hold lasts two thirds of the silence at most, to the microsecond. With a multiplier of 1 that silence is a tenth of an interval.
The sandbox's timers stand still from the marker on, also at an owner that lacks the next term. At the end a journalled input moves each
detection time on by twice the hold, and sends a packet. If no handover fits, `perch events` says so at each try, and the drain
is blocked with BFD as its reason. A gate that hands over because it has lost a switch is given the 100 ms that a promotion has, as the bound at first kept a
customer with very fast BFD on a dead uplink. If the owner dies during a hold, the time held counts toward its shadow's promotion.

**Test.** `tests/sim/fault_in_hold_test.cc`; `tests/sim/long_handover_test.cc`: `LongHandoverWithFastBfd.*`, `LongHandoverUnderLoad.*`; `tests/sim/fast_bfd_move_test.cc`:
`FastBfdMove.IsCalledOffInTimeIfTheMarkerCannotGetThrough`.

**Cost.** A customer with fast BFD cannot be moved over slow paths, and an owner that stalls late in a hold is replaced after as little as 40 ms. The bound goes by Perch's own config, which a router can only
slow down, so it may be shorter than needed. A router that fails during a handover is found up to twice the hold later. The journal has a new input.
