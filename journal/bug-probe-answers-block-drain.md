# One customer can hold up its gate's drain for ever

Bug M6. Open.

**How it showed.** Its router was the only one that answered probes, and it answered only its gate. The drain was blocked for good, which
stops `perch patch`.

**Cause.** One customer's word decides its own paths, and nothing can override it.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/sim/selective_answers_test.cc`: `SelectiveAnswers.OfOneCustomerBlockNoDrainOfItsGate`.

**Until it is fixed.** Have the router of a second customer answer behind every switch.
