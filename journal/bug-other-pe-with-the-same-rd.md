# A stranger at another vendor's PE hides a customer's routes, if it has the same RD

Bug KN22. Open. Effect: routing.

**Found by** a reading of the project's own records, KN22.

**How it showed.** With direct peering, and GoBGP on the printed config. Another PE announced a bank's prefix with its RD and another target, and the bank's branch lost the route.

**Cause.** The sandbox [takes another RD](colliding-rds.md) only if it is sent the stranger's route. FRR and GoBGP send it by a community that only Perch adds. Behind borders, see [BD16](bug-shared-rd-behind-borders.md).

**Considered, not tried.** Refusing a hand-written RD unless it is marked as unique, which only moves the duty. Always advertising under `ADDRESS:0`, which would fix it and break every numbering plan. So it is no limit.

**What any fix must give up.** Take two backbones. In one, a stranger has the RD and the better route to a prefix. In the other, nobody else has the RD. A reflector that filters by target sends the sandbox the same in both: never the stranger's route,
and never its own. So a design that advertises only the configured RD acts alike in both, and is hidden in the first. One that adds a second RD is not hidden, but still hides the stranger whenever its own route is the better ([ZA3](bug-other-sites-customer-hides-another-pe.md)).
So no design is right that sends such a reflector an RD which it cannot know to be unique. What is left is to refuse or to ignore every RD that does not hold the sandbox's address.

**Until it is fixed.** Let Perch hand out RDs, or keep hand-written ones unique in the whole backbone.

**Test.** `tests/interop/test_other_pe_with_the_same_rd.py`. No fix has been tried.
