# A customer that is being served is restarted when its dead owner and the dead target of a gate's move come back

Bug B20. Fixed. Effect: outage.

**Found by** the audit.

**How it showed.** In `scripts/audit --tour twice --seed 31018` at 063dc27b. An owner and an I/O node lost power together, and 0.2 s later a drain moved the gate to that node.
The shadow was promoted, and served for 12 s with every session. When the two machines were back, the leader made a term with the same gate and owner, which restarted all four sessions.
The test fails at d166386 too.

**Cause.** The move's term had been committed, and named both dead nodes. It never started, but once they had restarted neither could say so (rule 3), and the next gate counted the
high-water mark as lost with that term. The running term then handed over with the true mark, which was passed over as the lower of the two.

**Fix.** A gate asks a term to hand over only once all later terms are dead. If that term's gate and owner then carry out the handover, it has outlived them, so they never wrote
anything. `TermFencing::settle` then drops the lost mark. The term's own standby term is not yet dead at that time, so it must also have been vetoed. The model has the step, and weakening 29.

**Test.** `tests/interop/test_return_after_a_stalled_move.py`. `tests/sim/two_members_lost_test.cc`: `TheReturnOfTheOwnerAndOfAMovesTargetResetsNoSession`.
`tests/ownership/standby_test.cc`: `TakesNoHandoverForProofThatTheStandbyTermWroteNothing`.

**Cost.** None known.
