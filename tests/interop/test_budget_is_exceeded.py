"""After a loss of owner and shadow, the reflectors get at most `recovery_updates_per_s`: with no leader too, and
withdrawals included."""

import time
from collections import Counter
from contextlib import closing

import pytest
from backbone import Backbone
from borders import BORDERS, BehindBorders
from large_tables import TableReflector, TableRouter, announcements, counts, wait_until_protected
from routers import Bird
from scripted_router import IPV4, Router
from world import eventually

pytestmark = pytest.mark.long

BUDGET = 2000


@pytest.mark.known_bug("EX1", "over the budget")
@pytest.mark.parametrize("has_leader", [False, True], ids=["no_leader", "control"])
def test_hosts_keep_to_the_budget_when_a_late_router_returns(world, has_leader):
    """One host has most of the budget, as the other's customer has had nothing to send."""
    routes = 100_000
    with closing(Backbone(world, Router, reflector=Bird, hosts=4)) as net:
        site = net.site
        net.site_config["recovery_updates_per_s"] = BUDGET
        site.perch("drain host-2 host-3")
        prompt, late = (net.add_customer(name, vpn={}).add_router(65001, families=["ipv4"])
                        for name in ("prompt", "late"))
        for link in prompt, late:
            link.router.offer("table", announcements(link, 0, routes))
            link.router.start(65001, [IPV4])
        net.apply()
        net.configure_reflector()

        def sent():
            return sum(counts(net.reflector, each.address)[1] for each in net.customers), time.monotonic()

        eventually(lambda: sent()[0] >= 2 * routes)
        site.perch("undrain host-2 host-3")
        wait_until_protected(site)
        late.router.is_away = True
        site.kill("host-0", "host-1")
        time.sleep(6)
        assert {site.customer(each.name)["owner"] for each in net.customers} == {"host-2", "host-3"}
        if not has_leader:
            site.kill("controller-0")
        late.router.is_away = False
        eventually(lambda: len(late.router.events("up")) == 2)
        time.sleep(4)
        before, began = sent()
        time.sleep(8)
        after, ended = sent()
        rate = round((after - before) / (ended - began))
        for link in prompt, late:
            link.router.close()
        assert rate > BUDGET / 2
        assert rate <= 1.15 * BUDGET, f"{rate} prefixes a second are over the budget"


@pytest.mark.parametrize("keeps_its_routes", [False, True], ids=["withdrawals", "control"])
def test_borders_keep_to_the_budget_when_a_router_returns_without_its_routes(world, keeps_its_routes):
    """Both borders' withdrawals are 20 s of the budget."""
    routes = 20_000
    with closing(BehindBorders(world, reflector=TableReflector, hosts=6, addresses=["100.64.0.1"])) as net:
        site, reflector = net.site, net.reflectors[0]
        net.site_config["recovery_updates_per_s"] = BUDGET
        spare = site.names("host")[2:]
        site.perch(f"drain {' '.join(spare)}")
        link = net.add_customer("acme", vpn={}).add_router(65001, daemon=TableRouter, families=["ipv4"])
        link.router.table = announcements(link, 0, routes)
        link.router.serve(65001, [link.session], link.theirs)
        reflector.listen()
        net.apply()
        eventually(lambda: sum(each[2] for each in reflector.heard) >= 2 * routes)
        site.perch(f"undrain {' '.join(spare)}")
        for border, host in zip(BORDERS, spare):
            site.perch(f"move {border} --to {host}")
        wait_until_protected(site)

        reflector.heard.clear()
        if not keeps_its_routes:
            link.router.table = b""
        site.kill("host-0", "host-1")
        eventually(lambda: link.router.opened == 2 and site.customer("acme")["state"] == "serving")
        eventually(lambda: keeps_its_routes or sum(each[3] for each in reflector.heard) >= 2 * routes)
        by_second = Counter()
        for at, _, announced, withdrawn in list(reflector.heard):
            by_second[int(at)] += announced + withdrawn
        most = max(by_second.values(), default=0)
        assert most <= 1.5 * BUDGET, f"{most} prefixes in one second are over the budget"
