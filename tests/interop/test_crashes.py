"""What each daemon sees when hosts are killed under it."""

import time
from contextlib import closing

import pytest
from backbone import ASN, Backbone
from cells import FULL
from routers import DAEMONS, Bird, Route
from tables import SLOW_LINK, add_feeder, assert_holds, in_mid_transfer, random_table, through
from world import eventually

ROUTES = 20_000
KILLS = 3
PROMISE_S = 120
LIVE, DEAD = ["10.1.0.0/16", "2001:db8:1::/48"], ["10.2.0.0/16", "2001:db8:2::/48"]

each_daemon = pytest.mark.parametrize("daemon", DAEMONS, ids=lambda daemon: daemon.name)


def protected(site, name):
    customer = site.customer(name)
    assert customer["protected"] and "move" not in customer
    return customer


@each_daemon
def test_killing_the_owner_in_mid_transfer_resets_no_session(world, daemon, record_property):
    record_property("cell", f"Owner killed in mid-transfer|{KILLS} kills, no reset, every route right|{daemon.name}|ok")
    with closing(Backbone(world, daemon, hosts=4)) as backbone:
        site = backbone.site
        near = backbone.add_customer("near").add_router(65001)
        far = backbone.add_customer("far").add_router(65002)
        feeders = add_feeder(world, near, 65101), add_feeder(world, far, 65102)
        backbone.start()
        tables = random_table(1, ROUTES), random_table(2, ROUTES)
        for link, feeder, table in zip((near, far), feeders, tables):
            link.router.machine.shape(SLOW_LINK)
            feeder.announce(*table)

        for _ in range(KILLS):
            eventually(lambda: in_mid_transfer(site, "near", near, ROUTES))
            eventually(lambda: protected(site, "far"))  # it may have had a part on the last host
            owner = eventually(lambda: protected(site, "near"))["owner"]
            site.kill(owner)
            eventually(lambda: site.customer("near")["owner"] not in (owner, None))
            assert eventually(lambda: site.peers("near")) and in_mid_transfer(site, "near", near, ROUTES)
            site.start(owner)

        from_near, from_far = through([65001, 65101], tables[0]), through([65002, 65102], tables[1])
        eventually(lambda: assert_holds(far.router, through([ASN], from_near) | through([65102], tables[1])), within_s=120)
        eventually(lambda: assert_holds(near.router, through([ASN], from_far) | through([65101], tables[0])))
        assert backbone.reflector.prefixes() == {route.prefix for route in from_near | from_far}
        backbone.assert_no_reset()


def watch(routers, since, finished):
    """Polls the routers' tables. For each, the times at which the prefixes were first missing and last held."""
    missing, held = {router: {} for router in routers}, {router: {} for router in routers}
    while time.monotonic() - since < PROMISE_S + 5:
        tables = {}
        for router in routers:
            tables[router] = router.prefixes()
            now = time.monotonic() - since
            for prefix in LIVE + DEAD:
                if prefix in tables[router]:
                    held[router][prefix] = now
                else:
                    missing[router].setdefault(prefix, now)
        if all(map(finished, tables.values())):
            break
        time.sleep(0.25)
    return missing, held, tables


@pytest.mark.skipif(not FULL, reason="slow; scripts/interop runs it")
@each_daemon
@pytest.mark.parametrize("loss", ["killed", "silent"])
@pytest.mark.parametrize("spare", ["a host is left", "no host is left"])
def test_no_dead_route_outlives_the_promise_when_owner_and_shadow_are_lost(world, daemon, loss, spare, record_property):
    """Two routers supply the routes. One dies with the hosts, so its routes are dead even if a replacement starts."""
    replaced = spare == "a host is left"
    with closing(Backbone(world, daemon, hosts=4 if replaced else 2)) as backbone:
        customer = backbone.add_customer("near")
        customer.add_router(65001, list(map(Route, LIVE)), daemon=Bird)
        doomed = customer.add_router(65002, list(map(Route, DEAD)), daemon=Bird)
        helper = {"long_lived_s": 3600}
        watchers = {"reflector, hold 9 s": backbone.reflector,
                    "customer, hold 9 s": customer.add_router(65003, session=helper).router,
                    "customer, hold 90 s": customer.add_router(65004, session=helper, hold_s=90).router}
        backbone.start()
        for router in watchers.values():
            backbone.expect_prefixes(router, *LIVE, *DEAD)
        term = eventually(lambda: protected(backbone.site, "near"))

        fault = time.monotonic()
        backbone.site.kill(term["owner"], term["shadow"], silently=loss == "silent")
        doomed.router.kill()
        alive = set(LIVE if replaced else [])
        missing, held, final = watch(watchers.values(), fault, lambda table: table == alive)

        for role, router in watchers.items():
            gaps = [missing[router][prefix] for prefix in alive if prefix in missing[router]]
            kept = "" if not alive else f"live lost at {min(gaps):.0f} s; " if gaps else "live kept; "
            dead_s = max(held[router].get(prefix, 0) for prefix in set(LIVE + DEAD) - alive)
            record_property("cell", f"Owner and shadow lost|{loss}, {spare}: {role}|{daemon.name}|{kept}dead {dead_s:.0f} s")
        for role, router in watchers.items():
            assert final[router] == alive, role
            assert max(held[router].get(prefix, 0) for prefix in set(LIVE + DEAD) - alive) < PROMISE_S, role
