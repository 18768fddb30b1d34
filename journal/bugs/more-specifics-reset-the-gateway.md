# One customer's more-specifics take the Internet from all the others

Bug G391. Fixed. Effect: isolation.

**Found by** a review, with BIRD on a running site.

**How it showed.** Every customer had `limits.routes: 1000`, and the upstream router had 254 routes. One customer announced 989 subnets of its own /48, which is within its limit. The `internet: gateway` customer closed both its sessions to the borders as out of resources, and a bystander could no longer reach the Internet. The culprit's sessions stayed up, and `perch status` named only the gateway. It was not tried at the default limits, which are also equal for both.

**Cause.** Nothing bounded how many routes a customer exported within its `public_prefixes`. Every gateway imports all of them, once from each border, against its own limits.

**Fix.** A route is exported only if it is at most 8 bits longer than a listed prefix. So the operator's config bounds the routes, at 511 for each entry.

| | |
| --- | --- |
| A limit for each customer | A setting and a count, and which routes pass depends on their order. |
| Only the listed prefixes | The operator would have to list each subnet that a customer steers. |
| Up to /24 and /48, as the Internet accepts | A /32 of IPv6 is still 131,071 routes. |
| **Up to 8 bits longer** | Needs no state. It covers the /24s of a /16, and the hosts of a /24. |

Length cannot bound host routes with BLACKHOLE, as the victim may be any host of an IPv6 prefix. So each session to a border remembers those that the rule would stop, and exports 100.
When one goes while another is withheld, the table is sent again.

**Test.** `tests/interop/test_internet_isolation.py`: `test_a_customer_within_its_limits_costs_the_gateway_no_session`. `tests/border/internet_test.cc`: `Internet.MoreSpecificsAreExportedUpToEightBitsBeyondAListedPrefix` and `Internet.AHundredMoreHostsAreBlackholedAndTheRestWaitForRoom`.

**Cost.** The holder of an IPv6 /32 who announces a /48 needs its /40 listed too. Nothing checks that a gateway's `limits` hold all that the config allows.
