# Private addresses and the core subnet were accepted as public prefixes

Bug G348. Fixed. Effect: isolation.

**Found by** a review.

**How it showed.** `perch apply` accepted `public_prefixes: [10.0.0.0/8]`, and the core subnet too. Such a slip would announce a VPN's private routes to the gateways, and let the Internet's packets in to them.

**Cause.** Public prefixes were compared only with other tenants'.

**Fix.** One that overlaps the core subnet, or private, shared, loopback or link-local addresses, is refused, and the error names which. The prefixes for documentation stay allowed, as labs and the manual use them.

**Test.** `tests/interop/test_internet_access.py`: `test_public_prefixes_that_are_private_or_overlap_the_core_are_refused`.
