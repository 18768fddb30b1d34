# A new export target costs a customer all its routes at an FRR or GoBGP reflector

Bug F15b. Fixed. Effect: routing.

**Found by** a review, and confirmed with FRR 8.4 and GoBGP 3.10.

**How it showed.** A customer was given a second export target, and the reflector's config was not yet loaded again, which is the order that release 0.1.0 documented. The VPN's other site lost that customer's routes, though their first target had not changed. With BIRD it lost none.

**Cause.** The printed config holds each client to its own export targets, or a stolen host could [announce its way into any VPN](owner-sends-any-label.md). BIRD removes the unknown target. For FRR and GoBGP the filter refused the whole route, because neither can remove one target and nothing else. FRR can only remove all extended communities, and GoBGP takes every non-transitive one along. Either way the route would lose its tenant's mark, and strangers with that target would import it.

**Fix.** The reflector removes what it must, and the printed config puts back what is needed. FRR first notes which of the client's own targets and sites of origin the route has. Neither daemon can set our marks, so the config adds each as a large community of AS 0, and a sandbox turns those back into marks (`bgp/reflector_notes.h`). Only a route with an unknown target takes this way. Sandboxes send no large community of AS 0, so a customer cannot forge one.

**Not chosen.** These were argued.

- Refusing only targets that another known customer imports. Joining an extranet would still cost all routes, and other sites' VPNs would be open.
- Filtering on output by a note made on input. Other sites and other vendors' PEs go by the targets, and would import the forged one.
- Transitive marks, which GoBGP would keep. They would reach customers behind other PEs, and FRR would still lose them.

**What is left.** Until the reload, such a route lacks the other extended communities that the daemon removed: at FRR that includes the encapsulation community, and a target written as `64500L:7`, which FRR cannot set. [Borders](../borders-in-a-site.md) need no reload.

**Tests.** `tests/interop/test_reflectors.py`: `test_an_export_target_that_the_reflector_does_not_know_costs_no_route`. `tests/interop/test_tenants.py`: `test_a_route_keeps_its_tenant_when_the_reflector_removes_a_target`.
