# The shipped audit log had a revocation that was never stored

Bug GD8. Fixed. Effect: security.

**Found by** an independent test of the guards, GD8.

**How it showed.** A cut-off leader answered 504, and logged `status=200 request="DELETE /v1/tokens/contractor deleted=true"`. The token
went on working.

**Cause.** `Audit::add` logged the handler's answer before the commit.

**Considered.** Only moving the line behind the commit. A leader that died in between would then leave a stored revocation out of the log
that a recovery relies on.

**Fix.** A line `event=requested` names the request and no result. `event=audit` follows when etcd has answered, with 504 and no sequence
number if it did not commit.

**Test.** `AuditLog.HasNoSuccessForARevocationThatWasNeverStored` in `tests/controller/uncommitted_test.cc`;
`tests/interop/test_audit_line_of_a_lost_change.py`.

**Cost.** One more line for each change.
