# Hosts behind a slow RPKI cache never tried the next, and the site was `healthy`

Bug PE2. Fixed. Effect: routing.

**Found by** an independent check of the promises, PE2.

**How it showed.** The first cache had 512 kbit/s. 33 s after the hosts had restarted, a forged route was accepted, and the status had no problem.

**Cause.** A cache that keeps sending never counted as failed, and a host with no failure to report had no problem.

**Fix.** A host that has no data after 30 s goes on to the next cache, if there is one. The status has `no_rpki_data` for any host that lacks data and has been up for 30 s.

**Test.** `tests/interop/test_slow_cache_is_not_reported.py` and `tests/rpki/client_test.cc`.

**Cost.** If all caches need over 30 s, a first load takes 30 s more. A site that turns RPKI on has that problem until the data is there.
