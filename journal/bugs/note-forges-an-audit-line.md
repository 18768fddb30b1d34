# A patch's note could forge an audit record in the leader's log

Bug GD11. Fixed. Effect: security.

**Found by** an independent test of the guards, GD11.

**How it showed.** A note with a quotation mark ended its `detail`, and the rest read as `event=audit who=admin`.

**Cause.** An event's texts were put between quotation marks as they were.

**Fix.** They are quoted by fmt's `{:?}`, which escapes marks, backslashes and controls.

**Test.** `AuditLog.CannotBeForgedByANote` in `tests/controller/uncommitted_test.cc`; `tests/interop/test_note_forges_an_audit_line.py`.

**Cost.** None.
