# A gateway on 0.2.0 whose policy removes all communities announces 192.0.0.8/32 to its upstream

Bug VA5. Open. Effect: routing.

**Found by** an independent test of [the fix for ZB3](bug-upgrade-keeps-the-old-marks.md), VA5.

**How it showed.** A customer announced half of its public prefix, and its site was upgraded. The upstream of another site's gateway had 192.0.0.8/32 until that site was upgraded too.

**Cause.** An upgraded sandbox announces that route while it exports none of its listed prefixes. The route has NO_EXPORT, but 0.2.0 lets a policy remove that.
By reading, the fix for ZB3 only brings it forward from the customer's next change of routes, so that fix stays.

**Until it is fixed.** Before you upgrade any site, have such a gateway's export policies reject 192.0.0.8/32.

**Test.** `test_the_upstream_of_the_other_site_gets_only_public_prefixes` in `tests/interop/test_public_routes_between_builds.py`. No fix has been tried.
