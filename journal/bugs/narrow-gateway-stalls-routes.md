# A gateway with a smaller MTU stalls routes, and sessions to the borders reset every 9 s

Bug PX2. Fixed. Effect: routing.

**Found by** an independent test that followed other routers' public bug reports, PX2.

**How it showed.** With gateways of 1,500 bytes and `core.mtu` at 9,000, small updates passed, and none of 250 routes did.

**Cause.** Both ends took their MSS from `core.mtu`, though a router lies between them, and TCP never tried smaller segments.

**Fix.** [It does now](../a-session-finds-its-path.md).

**Test.** `Gateways.ThatAreAllNarrowResetNothing`; `tests/interop/test_narrow_gateway.py`.
