# Two admitted behaviours that are no wrong answers

Topic: routes. A route with no RPKI data stays `unverified`, and an upgrade from 0.1.0 keeps every shared target shared. The right answer is not in Perch's input, unless the site has had RPKI data and lost it, which was a bug.

**An invalid route is accepted as `unverified` when a host has no RPKI data.** Take two histories in which the caches are out of reach and a router announces the same new route. In one a ROA allows it, and in the other one forbids it.
The host has the same input in both, so any design accepts both or filters both, and is wrong in one. Perch claims nothing that is false: the route is shown as `unverified`, and the status has `no_rpki_data`.
Which of the two errors costs less is the operator's to say, and [one term of a policy](../docs/origin-validation.md) says it. Routes that had a verdict keep it.

A review found that this holds only if the site has had no data that is still good. Otherwise the two histories differ in what the caches sent earlier, and only Perch has forgotten it:
that is [KN40b](bugs/restart-forgets-rpki-data.md). A verdict does not outlive a restart with no copy, either.

**The upgrade from 0.1.0 turns a target that two sites shared by mistake into an extranet.** 0.1.0 had no tenants. Two customers with one target and different names are stored byte for byte alike whether they are one VPN or a mistake, and exchanged routes either way.
So any upgrade either parts both pairs or keeps both. Keeping them changes no route, and adds no leak that was not running; parting them would cut every such VPN. `perch check` lists each pair until somebody says which it is,
with `perch rename-tenant` or by taking the target away.
