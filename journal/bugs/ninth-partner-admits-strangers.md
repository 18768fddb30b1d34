# A customer with over eight partners gives its routes to a stranger that names it

Bug KN36. Fixed. Effect: isolation.

**Found by** a reading of the project's own records, KN36.

**How it showed.** A bank shared its target with nine tenants. A customer of another site, which was none of them, had that target and named the bank. Its router got the bank's route. With eight partners it got none.

**Cause.** A route had room for eight partners, and beyond that said `"*"`.

**Fix.** A route names all of them, as far as they fit beside its `max_attribute_bytes`: about 120 by default. A fixed 256 came first, and crowded out long routes (ZB2). The controllers refuse a config that would newly go beyond that. The encoding is the same, so importers of 0.2.0 obey it.
A Bloom filter would hold more names, but those importers could not read it.

A customer that is stored with more keeps its `"*"`, since it would otherwise lose its partners. [Tenants' marks](../tenant-marks.md#what-is-left) also cannot guard routes that have no mark, nor a mistake that is older than the upgrade.

**Test.** `CannotTakeTheRoutesOfOneThatNamesAllThePartnersThatItMay` in `tests/bgp/tenant_test.cc`; `NameNoMorePartnersThanARouteCan` in `tests/controller/shared_targets_test.cc`; `tests/interop/test_ninth_partner_admits_strangers.py`.

**Cost.** Eight bytes for each partner in each UPDATE.
