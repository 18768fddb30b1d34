# With both hosts lost, any change to an import policy ends its neighbours' last routes

Bug PF6. Fixed. Effect: routing.

**Found by** an independent check of the promises, PF6.

**How it showed.** A policy gained a term that rejects an unrelated prefix. The gate stopped forwarding by all routes of the neighbours that use it.

**Cause.** The gate compared a digest of the whole policy (`io/tables/route_sources.cc`), and so could not tell which routes the new one forbids.

**Fix.** It keeps each term's prefix ranges, and a digest of the rest. A change of a neighbour's import policy ends only the routes in the ranges of the changed terms, or in those that a list has gained or lost.

**What still ends all of a neighbour's last routes.** The gate has no attributes, so a changed term that names no prefix may forbid any route. It keeps no list of over 256 ranges, and no more changed ones than that.
A change of `max_prefix` counts as before, and so does one of the VPN's import policy. [The architecture](../../docs/architecture.md) has the table.

**Test.** `PolicyChangeInARecovery.*`, and `tests/interop/test_harmless_change_ends_last_routes.py`.

**Cost.** An I/O node keeps up to 5 kB for each term of a neighbour's import policy, and typically under 100 bytes.
