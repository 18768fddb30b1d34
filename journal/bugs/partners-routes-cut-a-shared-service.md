# One partner's routes cut a shared service off from all other tenants

Bug GD2. Fixed. Effect: outage.

**Found by** an independent test of the guards, GD2.

**How it showed.** A partner announced 980 routes, within its own limit of 1,000, which the service's policy rejected. The service closed both sessions to the borders.

**Cause.** Filtered VPN routes counted toward `limits.routes`, once from each border, and the only remedy was to close a session that carries everybody's routes.

**Fix.** A customer with partners treats one PE as it would treat a session (`bgp/shed_pes.h`): it discards that PE's routes, and asks for them again after 60 s. The status names the PE.
It takes a PE whose routes are mostly filtered. Failing that it gives up one of its two sessions, which costs no route, and keeps the last by taking the largest PE.
We first always took the largest, which [was worse in two ways](wrong-partner-is-shed.md).

To leave filtered routes uncounted would have passed the case, but they take memory, and accepted routes do the same harm. A customer without partners still closes the session,
as the manual has it: only its own tenant can cause that.

[A limit for each PE](../a-limit-for-each-pe.md) has since replaced this choice among partners.

**Test.** `tests/bgp/shed_pes_test.cc` and `tests/interop/test_partners_routes_cut_a_shared_service.py`.

**Cost.** While the leak lasts, the borders send the service all its routes once a minute. Meanwhile a host of 0.2.0 cannot take that customer.

**What is left.** If a leak is accepted, smaller than another partner's table and too much for one session, that other partner pays. If a partner fills the table to just under the limit, the service's own router can still be closed for the next route.
