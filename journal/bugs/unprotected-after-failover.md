# For 825 ms after a failover a protected customer's shadow could not be promoted

Bug O10. Fixed. Effect: status.

**Found by** a review from outside, at d166386.

**How it showed.** A gate stalled for 70 ms. The customer was called protected again, its owner was killed, and every
BFD session was reset.

**Cause.** The standby waited out the old gate's frames (rule 4) even when that gate was back and had left, and told
nobody that it was waiting.

**Fix.** The standby goes on asking the old gate, whose answer ends the wait (weakening 17 of the model). While it
waits, the customer is not called protected.

**Test.** `tests/sim/crash_after_gate_change_test.cc`: `ResetsNoSessionOnceTheCustomerIsCalledProtected`.
`tests/scenarios/test_steps.py`: `test_an_owner_may_die_just_after_a_false_alarm`. `tests/ownership/standby_test.cc`:
`WaitsOnlyForWhatTheOldGateOwedOnceThatHasLeft`.

**Cost.** After a gate has really died, its customers are shown as unprotected for 825 ms, as they are. `GateReport` has
one more field.
