# During a recovery, packets over a circuit's MTU get "net unreachable", and `perch trace` denies routes that forward

Bug RV7. Open. Effect: routing.

**Found by** an independent test of recoveries, RV7.

**How it showed.** During a recovery, packets over a circuit's MTU were lost or got "net unreachable". `perch trace` said
`no_route` of packets that arrived.

**Cause.** The gate punts them to a sandbox that lacks the last routes, and the trace asks that sandbox too.

**Until it is fixed.** Do not go by `perch trace` while a customer is `recovering`.

**Test.** `tests/interop/test_large_packets_have_no_last_routes.py`. No fix has been tried.
