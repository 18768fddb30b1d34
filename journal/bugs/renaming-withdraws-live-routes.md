# Renaming a tenant withdrew its VPN's live routes

Bug VP1. Fixed. Effect: routing.

**Found by** a record of routers and packets around `perch rename-tenant`, in one site with no fault.

**How it showed.** The tenant's offices, and its partners, withdrew each other's routes from their routers, and announced them again. In five renamings that took 10 to 550 ms, the longest with 30,000 routes.

**Cause.** A sandbox judges a route by [the tenant that it names](../tenant-marks.md). With the new config it took the routes that still bore the old name for a stranger's.

**Fix.** [A tenant keeps its first name](../tenants-first-names.md), so a renaming changes nothing that nodes are sent.

**Cost.** See there. A merger still sends the routes again.

**Test.** `ChangesNothingThatNodesAreSent` in `tests/controller/whole_config_test.cc`; `tests/interop/test_renamed_tenant.py`.
