# With a hold time of 3 s, KEEPALIVEs go out more often than once a second

Bug PX10. Fixed. Effect: routing.

**Found by** an independent test that followed other routers' public bug reports, PX10.

**Cause.** They left at a quarter of the hold time, against RFC 4271, 4.4.

**Fix.** The interval is 1 s at least. No promise needed more: BIRD gives up after 2.25 s at the soonest, which leaves a failover 1.25 s where it had 1.5.

**Test.** `tests/interop/test_keepalive_rate.py`.
