# A hand-written RD that a stranger has too hides routes at FRR and GoBGP

Bug G351. Fixed. Effect: routing.

**Found by** a review, and confirmed with FRR 8.4 and GoBGP 3.10.

**How it showed.** A bank and a florist in different sites were both given the RD 64500:77, under different targets, and both announced 10.1.0.0/16. The bank's branch never got the route to its head office.

**Cause.** A sandbox [leaves an RD](../colliding-rds.md) when it sees a stranger's route under it. The config for BIRD sends each sandbox the routes of its own RD. FRR and GoBGP cannot match an RD, so their configs went by target alone, and the sandbox never saw the route that had beaten its own.

**Fix.** They can match a large community. So the printed configs add one that holds the RD to the routes of each client whose RD is not made of its address, and send that client whatever has the same. OpenBGPD's does the same, and BIRD's adds it for other sites' reflectors. Sandboxes remove it.

**Cost.** Twelve bytes on each such path at the reflectors. Other vendors' PEs see the community, and do not add it: an RD that one of them has too is still found only behind BIRD.

**Test.** `tests/interop/test_tenants.py`: `test_a_strangers_route_with_the_same_rd_hides_none`.
