# A renamed tenant is refused a target that its partner has given up

Bug VP2. Open. Effect: status.

**Found by** a record of config changes around `perch rename-tenant`.

**How it shows.** A customer gives up a route target for which it had named a partner. The partner is renamed, and then asks for that target. It is refused as a stranger, though under its old name it was not.
The refusal lasts 120 s. By reading, it lasts for good in a VPN that other PEs can see.

**Cause.** A hold names the partners as they were called then. The fix of [SG6](renamed-tenant-cannot-grow.md) covers only a tenant that still has the target.

**Until it is fixed.** Give it the target before you rename it, or undo the renaming for that long.

**Test.** `tests/interop/test_renamed_tenant.py`.
