# Undoing a trial by hand revoked the tokens that it had kept

Bug IS4. Fixed. Effect: recovery.

**Found by** an independent test of [the tenant as identity](../tenant-is-identity.md).

**How it showed.** A customer moved to another circuit with `--keep-tokens --confirm-within 1h`. `perch rollback` then revoked its tokens for good. A lapse of the trial kept them.

**Cause.** Only the leader's own rollback took that choice from the trial.

**Fix.** Any rollback of the open trial does.

**Test.** `IsNotOneWhoseMoveOnTrialIsUndoneByHand` in `tests/controller/tenants_test.cc`.
