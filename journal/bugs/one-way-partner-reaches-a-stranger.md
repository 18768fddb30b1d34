# A service's sandbox answered a one-way partner's packets to a stranger

Bug SX9. Fixed. Effect: isolation.

**Found by** an independent stress test, SX9. It was what [the fix of GD7](answers-reach-a-stranger.md) left.

**How it showed.** A partner that was only in `vpn.tunnel_sources` pinged the sandbox from a bank's address. The bank got 10 of 10 payloads.

**Cause.** No route leads to such a PE, so its packets were answered by the best route.

**Fix.** That holds only for a customer with no partners and one target each way, all of whose PEs are one VPN's. There it is needed: a spoke gets packets from one VRF of a split hub, and must send "too big" to the other.

**Test.** `GetNoAnswersToThePacketsOfAPartnerThatOffersNoRoute` in `tests/forwarding/strangers_test.cc`, and `tests/interop/test_one_way_partners_answers.py`.

**Cost.** Any other customer is silent to traceroute and path MTU discovery through such a PE.
