# One customer's allowed subnets can close an Internet gateway's sessions

Bug KN46. Fixed. Effect: routing.

**Found by** a reading of the project's own records, KN46.

**How it showed.** With BIRD, and `limits.routes: 1000` for all. A customer with two public /48s announced their 512 /56s, and the gateway reset a session. With 200 it reset none.

**Cause.** A gateway gets each route from both borders, and [nothing checks](more-specifics-reset-the-gateway.md) that its limits hold what customers may export.

**Fix.** A gateway's `limits.routes` counts only its routers' routes. Those of the customers are bounded by the operator's `public_prefixes` already. A check at apply would not do, as gateways serve other sites' customers too.

**Test.** `WhatCustomersMayExportDoesNotCountAgainstAGatewaysLimit` in `tests/border/internet_test.cc`; `tests/interop/test_exports_beyond_a_gateways_limit.py`.

**Cost.** Only `memory_mb` now bounds what another vendor's PE sends a gateway. That limit still counts all routes, as it guards the host.
