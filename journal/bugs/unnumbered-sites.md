# Two sites without a number gave different customers the same route target and RD

Bug K8. Fixed. Effect: isolation.

**Found by** a review from outside, at d166386.

**How it showed.** The first customers of two sites, each set up by itself, both got `target:64500:2147483649`, and the
same RD and MAC.

**Cause.** `number` is 0 if it is left out, and was all that told the sites' numbers apart.

**Fix.** A site with the number 0 makes them of addresses from its pool, which no two sites of one backbone can share.
To require the number would have refused the safe config of every lone site.

**Test.** `tests/controller/unnumbered_sites_test.cc`: `UnnumberedSites.DoNotHandOutTheSameRouteTarget`

**Cost.** New customers of such a site get RDs and route targets of the form ADDRESS:NUMBER.
