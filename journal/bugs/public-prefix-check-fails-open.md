# The API gave two tenants one public prefix, during a fault or a trial

Bug SX2, SX11. Fixed. Effect: isolation.

**Found by** an independent stress test, SX2 and SX11.

**How it showed.** A provisioner got half of another site's prefix while the leader was cut from the hosts, while the borders' hosts were paused or restarted, and while the holder's hosts were down.
With no fault, it got one that a trial had given up, which then lapsed. And an office that shared the prefix could be given another tenant.

**Cause.** The leader took no claim for no holder, and did not count a new tenant's prefixes as new.

**Fix.** [Only the other sites' controllers can say yes](../public-prefixes-need-a-yes.md), and they list what a trial has given up. A rollback that went past an open trial had escaped the check too.

**Test.** `tests/controller/public_claims_test.cc`, and `tests/interop/test_public_prefix_needs_a_yes.py`.
