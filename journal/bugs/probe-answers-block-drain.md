# One customer could hold up its gate's drain for ever, though other customers showed the paths to be sound

Bug M6. Fixed. Effect: drain.

**Found by** a review from outside, at d166386.

**How it showed.** Its router was the only one that answered probes, and it answered only its gate. The drain was blocked for good, which
stopped `perch patch`.

**Cause.** One customer's word decided its own paths, and nothing could override it.

**Fix.** If another customer's session runs through that switch and a node that the router ignores, and outlasts its hold time, the path
works. The leader then has the first customer's routers there probed no longer (`controller/site/sole_words.h`). Where nobody else can show
it, see [U10](lone-customer-blocks-drain.md).

**Test.** `tests/sim/selective_answers_test.cc`: `SelectiveAnswers.OfOneCustomerBlockNoDrainOfItsGate`.

**Cost.** The drain is blocked for one hold time first, and again under a new leader.
