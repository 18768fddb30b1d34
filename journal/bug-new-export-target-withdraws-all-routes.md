# A new export target costs a customer all its routes at an FRR or GoBGP reflector

Bug F15b. Open. Effect: routing.

**Found by** a review, and confirmed with FRR 8.4 and GoBGP 3.10.

**How it showed.** A customer was given a second export target, and the reflector's config was not yet loaded again, which is the order that release 0.1.0 documented. The VPN's other site lost that customer's routes, though their first target had not changed. With BIRD it lost none.

**Cause.** The printed config holds each client to its own export targets, or a stolen host could [announce its way into any VPN](bug-owner-sends-any-label.md). BIRD removes the unknown target. For FRR and GoBGP the filter refuses the whole route.

**Tried.** These were argued, and none was built.

- Removing only the foreign target. FRR 8.4 cannot, and GoBGP 3.10 removes every non-transitive community with it.
- Replacing all extended communities with the known targets. The route then loses its tenant's mark, so strangers with that target import it, and it gains targets that a policy gives only to other routes.
- Noting the client's own targets on input, and filtering by the note on output. Other sites and other vendors' PEs go by the targets, and so would import the forged one.

**Test.** Expected to fail for FRR and GoBGP: `tests/interop/test_reflectors.py`: `test_an_export_target_that_the_reflector_does_not_know_costs_no_route`.

**Until it is fixed.** Load the reflectors' config [before you apply](../docs/backbone.md#3-start-the-reflector) a new export target, also one that a policy adds, or use BIRD.
