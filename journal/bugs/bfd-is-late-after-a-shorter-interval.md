# With a BFD multiplier of 1, a router's shorter interval resets the session

Bug PX6. Fixed. Effect: routing.

**Found by** an independent test that followed other routers' public bug reports, PX6.

**Cause.** The next packet left a whole new interval after the router's request, with no jitter, just as its detection time ran out.

**Fix.** The new interval counts from our last packet, with the jitter (RFC 5880, 6.8.3 and 6.8.7).

**Test.** `Bfd.WithAMultiplierOfOneOutlastsThePeersShorterInterval`; `tests/interop/test_bfd_multiplier_one.py`.
