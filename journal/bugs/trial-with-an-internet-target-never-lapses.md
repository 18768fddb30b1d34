# A trial that gave an Internet target to a VPN was never rolled back

Bug XA2. Fixed. Effect: recovery.

**Found by** an independent test of [the hold on Internet targets](internet-targets-are-not-held.md), XA2. No release had it.

**How it showed.** In a site where no customer had Internet access, such a trial was accepted. Its rollback was then refused for good.

**Cause.** Only a customer with Internet access held the target on the way in, while the way back was always checked.

**Fix.** No apply passes a target on from `internet_targets`, whoever has used it. The latest revision may always bring one back.

**Test.** `Holds.NoTrialPassesAnInternetTargetOnThoughNoCustomerHadIt` in `tests/controller/holds_test.cc`.
