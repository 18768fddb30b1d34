# A retried move resets BFD

Bug O9, K14. Open.

**How it showed.** At 3 x 40 ms or faster, or with a lower multiplier at the router, a handover that was called off reset sessions.

**Cause.** A hold may always last 100 ms, whatever silence BFD allows; the router's multiplier is ignored; and held BFD packets queue behind
data.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/sim/long_handover_test.cc`: `LongHandoverWithFastBfd.ResetsNoSession`,
`LongHandoverUnderLoad.ResetsNoSessionWhoseRouterHasTheLowerBfdMultiplier`; `tests/sim/fast_bfd_move_test.cc`:
`FastBfdMove.IsCalledOffInTimeIfTheMarkerCannotGetThrough`.

**Until it is fixed.** Use 3 x 100 ms or slower, with the same multiplier at both ends.
