# Two customers with one RD

Topic: routes. An RD that is handed out holds the sandbox's address, and a sandbox leaves a hand-written one that a stranger has too.

**Problem.** A reflector passes on one route for each RD and prefix. Private prefixes repeat, so if strangers in two
sites have one RD, the route of one hides the other's. With BIRD, a bank's branch had no route to its head office while a
florist in another site announced the same /16, under another target. [The tenant's mark](tenant-marks.md) does not help:
the right route never arrives.

| option | verdict |
| --- | --- |
| Refuse or ignore hand-written RDs | Complete, but it breaks every config that follows a provider's numbering plan. |
| Announce each route under a second RD too | Twice the routes, for a rare mistake. |
| ADD-PATH | Every reflector and every other PE would have to be configured for it. |
| Report it | `perch apply` and `perch check` do. The route stays hidden meanwhile. |
| **Leave the RD on seeing the collision** | Nothing changes until there is one. |

RDs that controllers hand out are now of type 1, and hold the sandbox's whole address. They held its last 23 bits and the
site's number, so two sites with one number and the pools 10.0.0.0/17 and 10.128.0.0/17 handed out the same ones.

The sandbox whose route has lost is sent the winner's. If that is another tenant's, has our RD and is not imported, the
sandbox sends that reflector all its routes under `ADDRESS:0`, and withdraws each under the old RD just after. No session
is reset, and no prefix is ever absent. A reset would have been simpler, but would punish the customer who did nothing
wrong. Sandboxes of one VPN that share an RD on purpose keep it. `perch show peers --json` has the `replacement_rd`. It lasts
through moves, until the sandbox starts with no copy.

**What is left.** The reflector must send the stranger's route. It does if it filters nothing, or if the target was
copied along with the RD. The config that Perch prints for BIRD passes each sandbox the routes of its own RD. Those for FRR
and GoBGP [do so by a community](bugs/shared-rd-hides-routes-at-frr-and-gobgp.md), which another vendor's PE does not add.
No design can see every collision, so a hand-written RD [must since be in `site.own_rds`](bugs/other-pe-with-the-same-rd.md), unless it holds the sandbox's address.

**Cost.** One comparison for each discarded UPDATE; at a collision, the customer's own routes are sent once more.
