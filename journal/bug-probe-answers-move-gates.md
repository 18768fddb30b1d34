# One customer hides a lost uplink from all, and two take all gates

Bug K5, M7. Open.

**How it showed.** A router that repeated an old probe reply kept ten customers on a gate with no uplink. Two that answered only one node
drew all 30 gates to it.

**Cause.** A reply names no probe, and silent routers are replaced only when fewer than two customers answer.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/sim/selective_answers_test.cc`: `SelectiveAnswers.OfTwoCustomersMoveNoOtherAndBlockNoDrain`,
`UnaskedReplies.HideNoLostUplinkFromTheOtherCustomers`.

**Until it is fixed.** Check `path_lost` problems against the switch itself, and stop an I/O node whose uplink is down.
