# A customer's token still read it after it had passed to another tenant

Bug LC5. Fixed. Effect: security.

**Found by** an independent test of customers' life cycles, LC5.

**How it showed.** An apply gave a customer another `tenant` and circuit. The former tenant's token read the new tenant's routes.
That was [refused](customer-passes-to-another-tenant.md) in one apply, but not if the circuit was changed first and the tenant next.

**Cause.** `Tokens::allows` goes by the customer's id, which a change of tenant keeps.

**Fix.** [Another tenant makes a new customer](../tenant-is-identity.md), with another id. And a change that leaves a customer none of its circuits revokes its tokens, which covers a sale that names no tenant.

**Test.** `tests/interop/test_former_tenants_token.py`, and `SoldCustomer` in `tests/controller/tenants_test.cc`.
