# A customer that passes to another tenant in several applies leaked packets and routes

Bug VF2, VG4. Fixed. Effect: isolation.

**Found by** an independent test of [the fix for LC1](customer-passes-to-another-tenant.md), VF2 and VG4. It is what is left of that bug.

**How it shows.** One apply gave a customer a new route target and circuit, and the next its new `tenant`. With the former tenant's head office paused, 727 of its packets reached the new circuit, until 4.3 s after the second was in effect.
A customer in no VPN got its new tenant and its new circuit in two steps, with no fault, and the new router was sent up to 65,000 of the former one's 100,000 routes (VG4).
By reading, a circuit that was prepared with `shutdown` and is enabled just after the change of tenant leaks too.

**Cause.** The first apply says that the new circuit is the former tenant's. The customer keeps its label, and that tenant's PEs stay known to it for 120 s. A removed router's routes leave only with a walk of the table.

**Fix.** [Another tenant makes a new customer](../tenant-is-identity.md), with its own sandbox and label. Until the apply that names the buyer, the new circuit is the former tenant's by the operator's own word.

**Test.** `SoldCustomer.IsANewCustomerAlsoIfItTakesItsTenantLast`.
