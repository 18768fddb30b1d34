# With no host a removed route forwards and a new station is dark

Bug RV15. Open. Effect: routing.

**Found by** an independent test of recoveries, RV15.

**How it showed.** With no host, a removed route went on forwarding and a new station got nothing. A removed discard route still
discarded once the hosts were back; [that part is fixed](bug-former-partner-in-a-recovery.md).

**Cause.** Only a sandbox changes a gate's table or resolves a neighbour.

**Until it is fixed.** Bring a host back before you change such a customer.

**Test.** `tests/interop/test_config_and_stations_with_no_host.py`. No fix has been tried for the rest.
