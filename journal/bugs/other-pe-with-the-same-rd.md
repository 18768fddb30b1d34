# A stranger at another vendor's PE hides a customer's routes, if both have one hand-written RD

Bug KN22. Open. Effect: routing.

**Found by** a reading of the project's own records, KN22.

**How it shows.** With direct peering, and GoBGP on the printed config. Another PE announces a bank's prefix with its RD and another target, and the bank's branch loses the route.

**Cause.** The sandbox [takes another RD](../colliding-rds.md) only if it is sent the stranger's route. FRR and GoBGP send it by a community that only Perch adds. Behind borders, see [BD16](shared-rd-behind-borders.md).

**Why no design that sends that RD can help it.** Take two backbones. In one, a stranger has the RD and a route to the same prefix. In the other, nobody else has the RD. A reflector that filters by target sends the site the same in both: never the stranger's route,
and never its own. So a design that advertises only the configured RD acts alike in both, and is hidden in the first if its route is the worse. One that adds a second RD is not hidden, but still hides the stranger whenever its own route is the better.
That goes for an `external` VPN behind borders too. So the only right designs send no RD that they cannot know to be unique.

**Narrowed.** Perch now takes only such RDs: one that it hands out, one that holds the sandbox's address, or one that an admin has listed in `site.own_rds`. Any other is refused for a new customer.
So a chassis's RD, copied into an order, no longer gets in. The bug is left for a list that is untrue, and for a customer that was stored before.

**Why it is no limit.** That proof is only of designs that send the configured RD, and the next one does not. It has a price, but neither hides nor is hidden.

**Not chosen.** Always advertising under `ADDRESS:0`. It would cover stored customers, but an upgrade would then withdraw and announce all their routes, against every filter and collector that goes by RD, and `identity.rd` would be a key without effect.
Refusing every other RD, which leaves no way to keep a numbering plan. A mark on the customer, which whoever copies the RD would copy too.

**Test.** Expected to fail: `tests/interop/test_other_pe_with_the_same_rd.py`. The refusal: `tests/controller/backbone_test.cc`.

**Until it is fixed.** Let Perch hand out RDs. A migration needs none by hand: VPNs are joined by targets.
