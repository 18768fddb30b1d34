# Large communities that begin with 0 vanish between a customer's offices, and nothing says so

Bug RC5. Fixed. Effect: routing.

**Found by** an independent record of a whole site, RC5.

**How it showed.** A route lost the community `0:1:2` between two offices, and `perch explain` did not say so.

**Cause.** Every large community that begins with 0 is taken for one of Perch's own.

**Fix.** The removal stays: the reflectors' configs act on such communities, so a customer could forge a tenant's mark with one, and no AS has the number 0 (RFC 7607). `perch explain` now names each that is removed, by the predicate that removes it, and the manual says so.

**Test.** `tests/interop/test_large_community.py`.

**Cost.** None.
