# A held route target passed to its customer's next tenant

Bug CR8. Fixed. Effect: isolation.

**Found by** an independent search for crashes and stalls, CR8.

**How it showed.** An office was sold, and changed its tenant and its target. After one more change of that office, the buyer could take the
seller's target, and the seller could not.

**Cause.** A record of `Vacated` had one tenant for all that it held, and each change overwrote it.

**Fix.** When the tenant differs, the targets that are held already move to that record's [tenure](public-prefix-is-not-held.md) of the earlier tenant.

**Test.** `Holds.ATargetStaysWithTheTenantThatGaveItUp` in `tests/controller/holds_test.cc`, and
`tests/interop/test_held_target_passes_to_the_new_tenant.py`.

**Cost.** A controller of 0.2.0 that leads within those 120 s does not see the earlier tenant's targets.
