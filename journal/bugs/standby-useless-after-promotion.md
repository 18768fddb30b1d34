# After a promotion the standby could not take over

Bug K4. Fixed. Effect: outage.

**Found by** a review from outside, at d166386.

**How it showed.** An owner lost power, its shadow was promoted, and then the gate lost power. The customer was down
until somebody fenced them.

**Cause.** The standby, any later gate and the leader all waited for the deposed owner's word.

**Fix.** A promotion is for good, so a shadow that has served at its own epoch speaks for both hosts. In return the
deposed owner's veto no longer bars the standby. The model fails without either half (weakenings 15 and 16).

**Test.** `tests/sim/gate_after_promotion_test.cc`, `tests/interop/test_gate_after_promotion.py`.
`tests/ownership/standby_test.cc`: `NeedsOnlyTheConsentOfAShadowThatWasPromoted`,
`TakesNoVetoFromAnOwnerThatWasDeposed`.

**Cost.** Whoever has a shadow's key can claim a promotion, and so take the customer over through its standby.
If the promoted shadow and the standby are both silent, the gate and the deposed owner no longer suffice to
start a next term. They may be serving together, so that waits for proof.
