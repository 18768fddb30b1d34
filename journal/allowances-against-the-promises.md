# The checks' allowances, against the promises

Topic: runs. The allowances that the lab, the audit and the tests gained after a1e777d were held against the promises of 9a66ff08, by a reviewer who wrote none of them. So were the manual's guarantees since.

Every change to `lab/check`, `lab/report` and `tests/audit/checker` was read. Of the other tests, only those were that [two](review-of-changed-tests.md) earlier [reviews](audit-of-the-second-release.md#changes-to-other-tests-reviewed) name, with every new skip and changed limit of a scenario.
The rules for unread changes in `lab/speakers` were judged by their entries. PR numbers are those of the independent list of promises.

| where | allowance | verdict | promise |
| --- | --- | --- | --- |
| lab, KN107 | A wrong exit for 11 s around a session that went unheard | **Removed if the session survives.** It stays if that ends, or the run does first. | PR97: an expired hold timer takes the routes |
| lab, KN107, KN108 | A packet by a change that was unread, at a sandbox or a border | Kept. It needs proof from the TCP window, and counts as a delay. | PR22: a slow node may cost time. PR82 binds once a peer has seen the change. |
| lab, KN107 | A packet that is aimed at a changing route is checked only for its customer | **Removed** [later](bugs/lab-excuses-too-much.md). It must take an exit that the change could lead to. | PR101 |
| lab, KN108 | A border is silent behind a sandbox's closed window | Kept. A real end of the session still counts. | PR97: TCP may send nothing. PR133 |
| lab, KN108 | Config changes wait 30 s for the peers' machine | Kept. It excuses nothing. | |
| lab | Order is judged by flow in plain VXLAN | Kept. Flows take different paths. | PR59 |
| lab, audit | A border's faults excuse the resets of its own sessions, by a customer's rules | Kept | PR111, PR79 |
| lab, KN113 | A lost reflector excuses every loss and reset in its site. This is older than a1e777d. | **Removed,** but for its own sessions, and for [what enters by its link](bugs/lab-excuses-too-much.md) | PR110 grants six probes |
| lab, KN113 | A lossy node excuses any loss or reset. Older too. | **Narrowed** [later](bugs/lab-excuses-too-much.md) | PR72, PR93 |
| lab | 64 late frames for each pause, summed over the run. Older too. | **Removed,** as the sum hid large batches: [LD9b](bugs/late-batch-costs-packets.md). | PR5: one batch |
| `nearly-full`, KN106 | 281 MB with borders | Kept, and now played by a long test. It adds 62.6 MB of room to a host, for a border's copy of 63. With seed 33094 it passes, and at 274 the drain is blocked for room and says so. Growth is [KN68](bugs/border-outgrows-its-host.md). | PR71: 85% at most. PR64 |
| audit, KN109 | Border B ends a session that had a short offer | **Narrowed** to a TCP reset. Any NOTIFICATION had passed too. | PR85, PR113 |
| audit, KN109 | 400 ms more of loss at a gate's crash behind EVPN | **Removed.** The tour `tables` then had no such violation. It failed for one episode that was left out, on busy cores. | none; PR73 and PR76 ask for less |
| audit | Behind EVPN, reordering in a gate's move, and a refused fifth move | Kept | PR59's listed exceptions; PR95 |
| audit, KN109 | A reset at a crash, once the API has shown a cut-off shadow | Kept | PR72 is for protected customers. PR79 |
| audit | A border that faults cut off withdraws routes, or passes on no change or deletion | Kept. While one border is disturbed, a deletion is checked at neither reflector, which is wider than granted. | PR113; PR33 |
| audit, KN109 | Most pairs of faults excuse something. Older. | Not judged pair by pair. Those of PR77 have limits of their own. | |
| KN110 | A static route waits for BFD after a crash | Not granted: [KN78](bugs/static-route-waits-for-bfd.md) | PR10, PR101 |
| KN110 | An abandoned change is not sent on a slow machine | **Removed.** It comes on a new connection too. | PR30 |
| KN110 | `eventually` retries a missing key; counters are read again after a crash | Kept. Both still fail in the end. | PR148 asks for exact counts; PR80 allows a time with no host |
| KN110 | `network.yaml` has no floor on its stall | Kept. The floor is in the test, and with a table no packet may be lost. | PR74 |
| KN110 | A mean of 96 faults; BFD passes the test's shaper | Kept. Each fault is bounded too, and the shaper is no part of Perch. | PR73, PR108 |
| KN110 | A burst of 500 ms | Kept | PR127 |
| KN111 | Restored targets are not held | Between sandboxes, tenants' marks keep the promise ([KN36](bugs/ninth-partner-admits-strangers.md)). **Toward other vendors' PEs it is not granted, and was [a bug](bugs/restored-target-meets-other-pes.md).** | PR7, PR43 |
| KN111 | A stolen key's packet reaches the core | Kept. No sandbox may take it. | PR160 |
| KN112 | Real-time tests of overload are left to their twins and `scripts/scenarios` | Kept. Their limits are the same. Twins of `scenarios/` peer directly. | |
| KN112 | L8's mark excuses any violation beside its own | **Narrowed** to lost packets, the load, the start and the limits | |
| KN112 | `slow-controllers` passes with a refused drain | **Removed,** as in its twin | PR21 |
| KN112 | L14's mark; two tests of the intake skip on a busy machine. Older. | Left. L14 is open, and a skip is reported as one. | |
| manual | A border resets a slow peer at 110 s | Kept: nothing else removes routes whose withdrawals do not fit the link. The loss of live routes with them is [EX3](bugs/slow-reflector-loses-live-routes.md). | PR85; PR79 |
| manual | A host with no leader raises its share of the budget | **Promise restored:** [EX1](bugs/leaderless-hosts-exceed-the-budget.md) | PR87 |
| manual | Behind borders the budget paces no withdrawal | **Promise restored:** [EX2](bugs/borders-withdrawals-exceed-the-budget.md) | PR87, PR18 |
| manual | A peer with too many memberships is sent every route | **Promise restored:** [EX4](bugs/many-memberships-get-every-route.md) | PR112 |
| manual | A route can go back once | **Promise restored:** [XD6](bugs/route-goes-back-after-a-long-lag.md) | PR22 |
| manual | Between builds, a border's checkpoint is one step | Not granted: [LD6](bugs/upgrade-stalls-a-borders-hosts.md) | PR133 |
| manual | A customer over its limit discards a partner's routes | Kept, as the session's end would take those too. Since [GD2b](bugs/partner-fills-a-services-table.md) it may also hold twice its `limits.routes`, which ends no innocent session. | PR104 |
| manual | Switching `multihop` resets a router that has no route refresh | Kept. It is a listed key, like a circuit's `addresses`. | PR103 |
