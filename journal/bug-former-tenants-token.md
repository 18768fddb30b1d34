# A customer's token still reads it after it has passed to another tenant

Bug LC5. Open. Effect: security.

**Found by** an independent test of customers' life cycles, LC5.

**How it showed.** An apply gave a customer another `tenant` and circuit. The former tenant's token read the new tenant's routes.
That is [now refused](bug-customer-passes-to-another-tenant.md) in one apply, but not if the circuit is changed first and the tenant next.

**Cause.** `Tokens::allows` goes by the customer's id, which a change of tenant keeps.

**Considered, not tried.** Binding a token to the tenant, or revoking it at a change. Stored tokens name no tenant, and a tenant that is only renamed would lose its tokens.

**Until it is fixed.** Delete the customer before you give its name to another party, or `perch token revoke` its tokens.

**Test.** `tests/interop/test_former_tenants_token.py`.
