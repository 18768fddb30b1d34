# A customer with the RD of another vendor's PE hid that PE's route from another tenant

Bug YA2. Fixed. Effect: routing.

**Found by** an independent test of [BD16's fix](shared-rd-behind-borders.md), YA2. It was never released.

**How it showed.** A florist announced the prefix of a bank's head office, under the same RD. The bank's branch lost the route for good.

**Cause.** A border let its client's route beat another vendor's with which it shared no target. That only moved the loss to the other VPN.

**Fix.** The rule is gone. A sandbox changes to its replacement RD also when it is sent another vendor's route with its RD and none of its targets.

**Test.** `tests/interop/test_shared_rd_with_another_pe.py`, and the model in `tests/border/rib_test.cc`.

**Cost.** None.
