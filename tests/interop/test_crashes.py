"""What each daemon sees when hosts are killed under it."""

import math
import time
from contextlib import closing

import pytest
from backbone import ASN, Backbone
from cells import FULL, full_form_only
from routers import DAEMONS, Bird, Route
from tables import add_feeder, assert_holds, in_mid_transfer, random_table, through, transferred
from world import eventually

ROUTES = 20_000
KILLS = 3
# At the first rate, one kill's share of the routes takes twice the hold time. The burst is the same, as a packet that was
# queued under a larger one would never leave.
CRAWLING_LINK, SLOW_LINK = (f"tbf rate {rate} burst 4k latency 200ms" for rate in ("128kbit", "1mbit"))
PROMISE_S = 120
SECOND_LOSS_S = 70
LIVE, DEAD = ["10.1.0.0/16", "2001:db8:1::/48"], ["10.2.0.0/16", "2001:db8:2::/48"]

each_daemon = pytest.mark.parametrize("daemon", DAEMONS, ids=lambda daemon: daemon.name)


def protected(site, name):
    customer = site.customer(name)
    assert customer["protected"] and "move" not in customer
    return customer


@each_daemon
def test_killing_the_owner_in_mid_transfer_resets_no_session(world, daemon, record_property):
    record_property("cell", f"One crash, no reset|owner, {KILLS} times in mid-transfer|{daemon.name}|ok")
    with closing(Backbone(world, daemon, hosts=4)) as backbone:
        site = backbone.site
        near = backbone.add_customer("near").add_router(65001)
        far = backbone.add_customer("far").add_router(65002)
        feeders = add_feeder(world, near, 65101), add_feeder(world, far, 65102)
        # BBR takes the crawling link for a policer, and crawls on when it is fast again. GoBGP ends a session if one write
        # blocks for the hold time, which it then does until a third of a large buffer has left.
        for link in near, far:
            link.router.run("cd /proc/sys/net/ipv4; echo reno > tcp_congestion_control; echo 4096 16384 65536 > tcp_wmem")
        backbone.start()
        tables = random_table(1, ROUTES), random_table(2, ROUTES)

        # Each kill has its own part of the tables, which starts only when the site has got over the last.
        for kill in range(KILLS):
            start, end = ROUTES * kill // KILLS, ROUTES * (kill + 1) // KILLS
            eventually(lambda: protected(site, "far"))  # it may have had a part on the last host
            eventually(lambda: protected(site, "near") and transferred(site, "near", near) == [start] * 4)
            eventually(lambda: near.router.has_sent_all() and far.router.has_sent_all())  # FRR sends our routes back
            for link, feeder, table in zip((near, far), feeders, tables):
                link.router.machine.shape(CRAWLING_LINK)
                feeder.announce(*table[start:end])
            eventually(lambda: in_mid_transfer(site, "near", near, end, after=start))
            owner = eventually(lambda: protected(site, "near"))["owner"]
            site.kill(owner)
            eventually(lambda: site.customer("near")["owner"] not in (owner, None))
            assert eventually(lambda: site.peers("near")) and in_mid_transfer(site, "near", near, end, after=start)
            for link in near, far:
                link.router.machine.shape(SLOW_LINK)
            site.start(owner)

        from_near, from_far = through([65001, 65101], tables[0]), through([65002, 65102], tables[1])
        eventually(lambda: assert_holds(far.router, through([ASN], from_near) | through([65102], tables[1])),
                   within_s=120)
        eventually(lambda: assert_holds(near.router, through([ASN], from_far) | through([65101], tables[0])))
        assert backbone.reflector.prefixes() == {route.prefix for route in from_near | from_far}
        backbone.assert_no_reset()


@each_daemon
@pytest.mark.parametrize("part", ["owner", "shadow", "gate"] if FULL else ["gate"])
def test_a_guarded_session_outlives_any_one_process(world, daemon, part, record_property):
    record_property("cell", f"One crash, no reset|{part}, with MD5, TTL security and BFD|{daemon.name}|ok")
    bfd = "bfd" not in daemon.lacks
    with closing(Backbone(world, daemon)) as backbone:
        customer = backbone.add_customer("near")
        # Not both on one session: TTL security turns FRR's BFD into the multihop kind.
        near = customer.add_router(65001, md5_password="sesame", session={"password": "sesame", "bfd": bfd},
                                   **{"bfd": {"interval_ms": 1000}} if bfd else {})
        other = customer.add_router(65002, ttl_security=True, session={"ttl_security": True})
        backbone.start()
        if bfd:
            backbone.expect(near.router.bfd_is_up)
        backbone.site.kill(eventually(lambda: protected(backbone.site, "near"))[part])
        near.router.announce(Route(LIVE[0]))
        backbone.expect_prefixes(other.router, LIVE[0])
        time.sleep(backbone.hold_s)
        backbone.assert_no_reset()


class Watch:
    """Polls routers' tables, and notes for each prefix how long after the fault it was first missing and last held."""

    def __init__(self, routers):
        self.fault = time.monotonic()
        self.first_missing = {router: {} for router in routers}
        self.last_held = {router: dict.fromkeys(LIVE + DEAD, 0) for router in routers}
        self.tables = dict.fromkeys(routers)

    def elapsed(self):
        return time.monotonic() - self.fault

    def until(self, finished):
        while self.elapsed() < PROMISE_S + 5:
            for router in self.tables:
                self.tables[router] = self._look_at(router)
            if finished():
                return
            time.sleep(0.25)

    def _look_at(self, router):
        table = router.prefixes()
        self.last_held[router] |= dict.fromkeys(table, self.elapsed())
        for prefix in set(LIVE + DEAD) - table:
            self.first_missing[router].setdefault(prefix, self.elapsed())
        return table


def start_watched_customer(backbone):
    """Two BIRDs supply the routes. Returns the one that supplies DEAD, and the routers that are sent them, by role."""
    customer = backbone.add_customer("near")
    customer.add_router(65001, list(map(Route, LIVE)), daemon=Bird)
    supplier = customer.add_router(65002, list(map(Route, DEAD)), daemon=Bird)
    helper = {"long_lived_s": 3600}
    watchers = {"reflector, hold 9 s": backbone.reflector,
                "customer, hold 9 s": customer.add_router(65003, session=helper).router,
                "customer, hold 90 s": customer.add_router(65004, session=helper, hold_s=90).router}
    backbone.start()
    for router in watchers.values():
        backbone.expect_prefixes(router, *LIVE, *DEAD)
    return supplier.router, watchers


def lose_both_copies(site, watchers, loss):
    term = eventually(lambda: protected(site, "near"))
    watch = Watch(watchers.values())
    spares = set(site.names("host")) - {term["owner"], term["shadow"]}
    site.kill(*spares)
    site.kill(term["owner"], term["shadow"], silently=loss == "silent")
    for name in spares:
        site.start(name)
    return watch


@each_daemon
@pytest.mark.parametrize("loss", ["killed", "silent"] if FULL else ["silent"])
def test_a_replacement_takes_over_before_any_route_is_dropped(world, daemon, loss, record_property):
    with closing(Backbone(world, daemon, hosts=4)) as backbone:
        _, watchers = start_watched_customer(backbone)
        old = {router: router.connections() for router in watchers.values()}
        watch = lose_both_copies(backbone.site, watchers, loss)
        back = {}

        def all_are_back():
            for router in old.keys() - back.keys():
                if (new := router.connections()) and not new & old[router] and router.established():
                    back[router] = watch.elapsed()
            return len(back) == len(old) and backbone.site.customer("near")["state"] == "serving"

        watch.until(all_are_back)
        settled = watch.elapsed() + 3  # for End-of-RIB to do its worst
        watch.until(lambda: watch.elapsed() > settled)
        for role, router in watchers.items():
            result = f"{'LOST' if watch.first_missing[router] else 'kept'}, back in {back.get(router, math.inf):.0f} s"
            record_property("cell", f"Owner and shadow lost, all routers alive|{loss}: {role}|{daemon.name}|{result}")
        assert all_are_back() and not any(watch.first_missing.values())


@full_form_only
@each_daemon
@pytest.mark.parametrize("loss", ["killed", "silent"])
@pytest.mark.parametrize("hosts_left", [2, 0])
def test_no_dead_route_outlives_the_promise(world, daemon, loss, hosts_left, record_property):
    """One supplier dies with the hosts, so its routes are dead even if a replacement starts. If none can, all are."""
    live = set(LIVE if hosts_left else [])
    table = "Owner, shadow and one router lost" if hosts_left else "Owner and shadow lost, no host left"
    with closing(Backbone(world, daemon, hosts=2 + hosts_left)) as backbone:
        supplier, watchers = start_watched_customer(backbone)
        watch = lose_both_copies(backbone.site, watchers, loss)
        supplier.kill()
        watch.until(lambda: all(held == live for held in watch.tables.values()))

        dead_s = {role: max(seconds for prefix, seconds in watch.last_held[router].items() if prefix not in live)
                  for role, router in watchers.items()}
        for role in watchers:
            record_property("cell", f"{table}|{loss}: {role}|{daemon.name}|{dead_s[role]:.0f} s")
        assert max(dead_s.values()) < PROMISE_S
        for role, router in watchers.items():
            assert watch.tables[router] == live and not live & watch.first_missing[router].keys(), role


@full_form_only
@each_daemon
def test_no_dead_route_outlives_the_promise_when_the_replacement_is_lost_too(world, daemon, record_property):
    """The replacement is still waiting for the dead supplier's table, so it has sent no End-of-RIB."""
    with closing(Backbone(world, daemon, hosts=4)) as backbone:
        supplier, watchers = start_watched_customer(backbone)
        watch = lose_both_copies(backbone.site, watchers, "killed")
        supplier.kill()
        watch.until(lambda: watch.elapsed() > SECOND_LOSS_S)
        replacement = protected(backbone.site, "near")
        backbone.site.kill(replacement["owner"], replacement["shadow"], silently=True)
        watch.until(lambda: not any(held & set(DEAD) for held in watch.tables.values()))

        dead_s = {role: max(watch.last_held[router][prefix] for prefix in DEAD) for role, router in watchers.items()}
        for role in watchers:
            table = f"The replacement lost too, at {SECOND_LOSS_S} s"
            record_property("cell", f"{table}|{role}|{daemon.name}|{dead_s[role]:.0f} s")
        assert max(dead_s.values()) < PROMISE_S
