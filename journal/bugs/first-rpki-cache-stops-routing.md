# Giving a running site its first RPKI caches stops its Internet customers' routing while those are silent

Bug CR3. Fixed. Effect: routing.

**Found by** an independent search for crashes and stalls, CR3.

**How it showed.** After the first RPKI caches were configured, a withdrawn private route stayed for 6 s.

**Cause.** A validating sandbox holds all its work while its host loads RPKI data.

**Fix.** A host that already runs sandboxes when the site gets its first caches does not hold them up. To wait only for a sandbox that has verdicts was rejected, as a replacement on a host that has just started would then accept invalid routes.

**Cost.** Routes that come before the first data are `unverified` until then.

**Test.** `tests/interop/test_first_rpki_cache_stops_routing.py`, and `tests/host/rpki_data_test.cc`.
