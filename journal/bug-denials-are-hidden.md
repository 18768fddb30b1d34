# One client with a stale token hides a revoked token's attempts from the audit log, and a revoked token is never named

Bug GD9. Open. Effect: security.

**Found by** an independent test of the guards, GD9.

**How it showed.** Beside one client with a stale token, at most 2 of a revoked token's 10 tries were recorded, with no name.

**Cause.** All answers of 401 share one ration of the audit log.

**Until it is fixed.** Mend clients with stale tokens promptly.

**Test.** `tests/interop/test_denials_are_hidden.py`. No fix has been tried.
