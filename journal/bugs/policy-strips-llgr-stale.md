# A policy that scrubbed communities let a dead router's route beat its backup

Bug CN2. Fixed. Effect: routing.

**Found by** an independent test of clients and connectors, CN2.

**How it showed.** A router with long-lived restart died, and its import policy or the VPN's export policy had
`remove_communities: ["*:*"]`. Other offices kept its route, with most of an hour to go, though a backup office had the same
LAN.

**Cause.** Policies run after Perch has added LLGR_STALE, and removed it. Only the router's own sandbox still knew that the
route was stale.

**Fix.** No edit removes LLGR_STALE, by a wildcard or by name (RFC 9494, 4.3). All four kinds of policy go through
`Attributes::apply`.

**Test.** `Helper.NoPolicyRemovesTheTagOfALongLivedRoute` and `tests/interop/test_policy_strips_llgr_stale.py`.

**Cost.** `llgr-stale` in `remove_communities` is still accepted, but leaves the tag on a route that has it.
