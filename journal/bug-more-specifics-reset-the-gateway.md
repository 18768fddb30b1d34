# One customer's more-specifics take the Internet from all the others

Bug G391. Open. Effect: isolation.

**Found by** a review, with BIRD on a running site.

**How it showed.** Every customer had `limits.routes: 1000`, and the upstream router had 254 routes. One customer announced 989 subnets of its own /48, which is within its limit. The `internet: gateway` customer closed both its sessions to the borders as out of resources, and a bystander could no longer reach the Internet. The culprit's sessions stayed up, and `perch status` named only the gateway. It was not tried at the default limits, which are also equal for both.

**Cause.** Nothing bounds how many routes a customer exports within its `public_prefixes`. Every gateway imports all of them, once from each border, against its own limits.

**Test.** Expected to fail: `tests/interop/test_internet_isolation.py`: `test_a_customer_within_its_limits_costs_the_gateway_no_session`.

**Until it is fixed.** Limit the prefixes that each Internet customer's neighbours may announce. Give each gateway `limits` that hold its table and twice the sum of those.
