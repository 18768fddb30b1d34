# Renaming a tenant withdraws its VPN's live routes for a moment

Bug VP1. Open. Effect: routing.

**Found by** a record of routers and packets around `perch rename-tenant`, in one site with no fault.

**How it shows.** The tenant's offices, and its partners, withdraw each other's routes from their routers, and announce them again. In five renamings that took 10 to 550 ms, the longest with 30,000 routes. Packets are lost
or take other routes meanwhile. No session is reset. The rollback of a renaming does the same.

**Cause.** A sandbox judges a route by [the tenant that it names](../tenant-marks.md). With the new config it takes the routes that still bear the old name for a stranger's, until their sender has sent them again.
One that gets the config last does the same with the new name.

**Considered.** A sandbox that remembers its former name mends only the first half. Every importer must know both names before any route bears the new one, so a renaming needs three revisions, or a list of a tenant's other names.

**Until it is fixed.** First have each of the VPN's customers list both names in `with`, and together in any term's `tenants`. Take the old one out after the renaming.

**Test.** `tests/interop/test_renamed_tenant.py`, whose control takes that way.
