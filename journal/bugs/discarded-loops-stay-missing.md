# Routes that were discarded as loops stayed missing once they were none

Bug IS1. Fixed. Effect: routing.

**Found by** an independent test of [the handling of echoes](../echoes.md).

**How it showed.** A hub's router with `max_prefix` sent a route with our AS. One apply removed the limit, and the next set `allowas_in: 1`. The route never came. Release 0.2.1 had kept it.
In virtual time, a new `site.asn` did the same to a neighbour with `local_as`.

**Cause.** The router was asked again only by a higher `allowas_in`, and only if the config just before had the limit.

**Fix.** It is also asked when the limit goes, and when the site's AS changes. [A mark in the session](loops-of-a-router-without-refresh.md) has since replaced the first.

**Test.** `FormerLoops` in `tests/bgp/echoes_test.cc`.
