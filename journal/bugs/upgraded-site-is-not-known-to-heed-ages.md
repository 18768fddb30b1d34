# After a live upgrade of two joined sites, one's border B still gave a lost customer only 25 s

Bug DL3b. Fixed. Effect: routing.

**Found by** an independent test of the fix of [DL3](absent-office-and-lost-border-a.md).

**Cause.** A border said once in a session that it heeds ages. The site that was upgraded first said so to one that still ran 0.2.1, and the session outlived both upgrades.

**Fix.** The notice also says whether its sender has heard the receiver's. If not, the receiver repeats its own.

**Test.** `tests/interop/test_upgraded_sites_keep_a_lost_customer.py`.
