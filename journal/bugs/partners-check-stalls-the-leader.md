# Checking one service's file took the site's API away for over a minute

Bug QJ4. Fixed. Effect: config.

**Found by** an independent tester.

**How it showed.** A service had a term for each partner, and all named one prefix list. With 500 partners and 10,000 prefixes the leader's thread was held for 1.4 to 2.3 s, and with twice as many of each for 9 s. `perch` gave up and asked again.

**Cause.** The search for overlaps made a grant for each partner and each prefix, and sorted them all. The comparison with a stored service also built an index for each set of stored terms, and compared lists and tenants again for each pair of terms.

**Fix.** A list is read once, for all the terms that name it. Of the partners who may announce one prefix, two of each kind are kept: one of any two differs from any rival, so they show every overlap that all would.
The stored ranges have one index. A customer with only one partner reads no list. The case now takes under 10 ms.

**Considered.** A limit on partners times prefixes, which would have stranded a stored service that is over it.

**Cost.** Where several partners overlap, the refusal may name another two of them. The comparison with a stored service that is open still takes a step for each pair of terms and each shared target.

**Test.** `StoredService.WithOneLongListForManyPartnersIsCheckedAsFastAsForTwo` in `tests/controller/shared_service_test.cc`.
