# After a restore, a customer went back at once to the route target of a stranger that had named it

Bug A65. Fixed. Effect: isolation.

**Found by** a review.

**How it showed.** With scripted nodes. In the lost writes a customer gave a target up, and a stranger later took it and named that customer in `vpn.shared_targets`. After a restore the customer ran with the target at once, while the reflectors could still have the stranger's routes. It had never named the stranger.

**Cause.** [A62's fix](former-partners-are-held-back.md) took a holder that had named the customer for a former partner.

**Fix.** Each must have named the other, as everywhere else.

**Test.** `tests/controller/shared_targets_test.cc`: `PassedOnTarget.IsNotReturnedThoughTheStrangerNamedTheCustomer`, and as controls `FormerPartners.*`.

**Cost.** Partners whose joining is lost, and that are down as well, wait for 120 s.

**Since then.** [Routes name their tenant](../tenant-marks.md), and targets are no longer held after lost writes. The tests of that wait gave way to `PassedOnTarget.*` and `ExchangedTargets.*`, which ask that no route leak.
