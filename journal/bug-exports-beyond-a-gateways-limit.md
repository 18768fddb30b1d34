# One customer's allowed subnets can close an Internet gateway's sessions

Bug KN46. Open. Effect: routing.

**Found by** a reading of the project's own records, KN46.

**How it showed.** With BIRD, and `limits.routes: 1000` for all. A customer with two public /48s announced their 512 /56s, and the gateway reset a session. With 200 it reset none.

**Cause.** A gateway gets each route from both borders, and [nothing checks](bug-more-specifics-reset-the-gateway.md) that its limits hold what customers may export.

**Until it is fixed.** Give a gateway's `limits.routes` room for its upstream tables, 1,022 routes for each public prefix, and 200 for each Internet customer.

**Test.** `tests/interop/test_exports_beyond_a_gateways_limit.py`. No fix has been tried.
