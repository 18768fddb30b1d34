# A customer that fills the borders keeps the others' public prefixes off the Internet

Bug G393. Fixed. Effect: isolation.

**Found by** a review, with BIRD on a running site.

**How it showed.** With `borders.memory_mb: 16`, one customer announced 60,000 subnets of its /48, each with a path of its own. A bystander's new public route then never reached the upstream router. New routes of private VPNs, and of the Internet's table, still passed.

**Cause.** `Rib::has_room` shares memory out by route target. All customers' public routes have only the target `customers`, so they count as one VPN.

**Fix.** That of [G391](more-specifics-reset-the-gateway.md): the config bounds the public routes. The rest of a flood is only in the customer's own VPN, which has its own share.

**Test.** `tests/interop/test_internet_isolation.py`: `test_a_customer_that_fills_the_borders_leaves_room_for_anothers_public_prefixes`. It now sends 60,000 routes: stored once and not twice, its first 40,000 took 12.4 MB and no longer filled the borders.
