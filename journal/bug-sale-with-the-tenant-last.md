# A customer that gets another party's circuit before its new `tenant` still takes the former tenant's packets

Bug VF2. Open. Effect: isolation.

**Found by** an independent test of [the fix for LC1](bug-customer-passes-to-another-tenant.md), VF2. It is what is left of that bug.

**How it shows.** One apply gave a customer a new route target and circuit, and the next its new `tenant`. With the former tenant's head office paused, 727 of its packets reached the new circuit, until 4.3 s after the second was in effect.

**Cause.** The first apply says that the new circuit is the former tenant's. The customer keeps its label, and that tenant's PEs stay known to it for 120 s.

**Considered, not tried.** Refusing the second apply, which comes after the packets have begun. Refusing the first, which is also how a tenant moves an office between its own VPNs.

**Until it is fixed.** Delete a customer before you give its name to another party.

**Test.** `SoldCustomer.CannotTakeItsTenantLast`, which shows only that both applies are accepted.
