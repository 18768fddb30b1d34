# A gateway on 0.2.0 whose policy removes all communities announces 192.0.0.8/32 to its upstream

Bug VA5. Fixed. Effect: routing.

**Found by** an independent test of [the fix for ZB3](upgrade-keeps-the-old-marks.md), VA5.

**How it showed.** A customer announced half of its public prefix, and its site was upgraded. The upstream of another site's gateway had 192.0.0.8/32 until that site was upgraded too.

**Cause.** An upgraded sandbox announces that route while it exports none of its listed prefixes. The route has NO_EXPORT, but 0.2.0 lets a policy remove that.
By reading, the fix for ZB3 only brought it forward from the customer's next change of routes.

**Fix.** No community survives such a policy, so 0.2.0 must not import the route at all. A customer's now names the tenant `*`. That is a stranger to 0.2.0, and this release admits it.
A gateway that is taken over from 0.2.0 asks its borders for the routes again.

**Not changed.** A drained gateway's route names no tenant. At worst it reaches a router of a customer on 0.2.0, which needs it to take that gateway's packets.

**Test.** `test_the_upstream_of_the_other_site_gets_only_public_prefixes` and `test_a_backup_office_is_known_once_the_gateway_is_upgraded` in tests/interop/test_public_routes_between_builds.py (of 0.2.1).

**Cost.** [A backup office](backup-office-cannot-send.md) can send through a gateway only once both are upgraded. Each upgrade of a gateway has the customers' public routes sent to it once more.
