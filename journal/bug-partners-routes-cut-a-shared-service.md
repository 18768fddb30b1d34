# One partner's routes cut a shared service off from all other tenants

Bug GD2. Fixed. Effect: outage.

**Found by** an independent test of the guards, GD2.

**How it showed.** A partner announced 980 routes, within its own limit of 1,000, which the service's policy rejected. The service closed both sessions to the borders.

**Cause.** Filtered VPN routes counted toward `limits.routes`, once from each border, and the only remedy was to close a session that carries everybody's routes.

**Fix.** A customer with partners treats the PE that has most routes as it would treat a session (`bgp/shed_pes.h`): it discards that PE's routes, and asks for them again
after 60 s. It does so too if its own router sends the route too many, unless that router has more than any PE. The status names the PE.

To leave filtered routes uncounted would have passed the case, but they take memory, and accepted routes do the same harm. A customer without partners still closes the session,
as the manual has it: only its own tenant can cause that.

**Test.** `tests/bgp/shed_pes_test.cc` and `tests/interop/test_partners_routes_cut_a_shared_service.py`.

**Cost.** While the leak lasts, the borders send the service all its routes once a minute. Meanwhile a host of 0.2.0 cannot take that customer.
For the limit on memory too, the PE is chosen by the number of its routes, so one with few and very long routes can still cost a larger partner its routes.
