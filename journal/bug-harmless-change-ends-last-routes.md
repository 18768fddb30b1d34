# With both hosts lost, any change to an import policy ends its neighbours' last routes

Bug PF6. Open. Effect: routing.

**Found by** an independent check of the promises, PF6.

**How it showed.** A policy gained a term that rejects an unrelated prefix. The gate stopped forwarding by all routes of the neighbours that use it.

**Cause.** The gate compares a digest of the whole policy (`io/tables/route_sources.cc`), and so cannot tell which routes the new one forbids.

**Until it is fixed.** Change a customer's import policies only while it is `serving`.

**Test.** `tests/interop/test_harmless_change_ends_last_routes.py`. No fix has been tried.
