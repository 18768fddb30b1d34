# A renamed tenant was refused a target that its partner had given up

Bug VP2. Fixed. Effect: status.

**Found by** a record of config changes around `perch rename-tenant`.

**How it showed.** A customer gave up a route target for which it had named a partner. The partner was renamed, and was then refused that target as a stranger.

**Cause.** A hold names the partners as they were called then.

**Fix.** [A tenant keeps its first name](../tenants-first-names.md), which is the one that the hold has.

**Cost.** See there.

**Test.** `tests/interop/test_renamed_tenant.py`.
