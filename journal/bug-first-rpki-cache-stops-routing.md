# Giving a running site its first RPKI caches stops its Internet customers' routing while those are silent

Bug CR3. Open. Effect: routing.

**Found by** an independent search for crashes and stalls, CR3.

**How it showed.** After the first RPKI caches were configured, a withdrawn private route stayed for 6 s.

**Cause.** A validating sandbox holds all its work while its host loads RPKI data.

**Until it is fixed.** Add the first caches while they answer, in a quiet hour.

**Test.** `tests/interop/test_first_rpki_cache_stops_routing.py`. No fix has been tried.
