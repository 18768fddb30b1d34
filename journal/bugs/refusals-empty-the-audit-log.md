# Refused requests pushed every change out of `perch audit`

Bug GD10. Fixed. Effect: security.

**Found by** an independent test of the guards, GD10.

**How it showed.** After 4,000 answers of 428 to an operator's script, the log had no real change left.

**Cause.** Whatever was no 401 or 403 counted among the 4,000 changes that are kept.

**Considered.** Keeping refusals with the denials. They would then push those out.

**Fix.** Changes, captures, denials and other refusals are each kept apart. A refused `clear` is recorded too.

**Test.** `AuditLog.LosesNoChangeAndNoDenialToRequestsThatChangeNothing` and `AuditLog.HasARefusedClear` in
`tests/controller/uncommitted_test.cc`; `tests/interop/test_refused_requests_empty_the_audit_log.py`.

**Cost.** Up to 1,000 more records in etcd and in a backup.
