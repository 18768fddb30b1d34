"""The RPKI cache is down, and the hosts go on with its data. A change that removes it is sent, and never stored."""

import time
from contextlib import closing

import pytest
from backbone import Backbone
from api_requests import Api, admin_token
from partitions import ControllersApart
from routers import Bird, Route
from stayrtr import StayRtr
from world import eventually

OWN, FORGED = "203.0.113.0/24", "198.51.100.0/24"


@pytest.fixture(autouse=True)
def controllers_apart(monkeypatch):
    monkeypatch.setattr("backbone.Site", ControllersApart)


def announce_a_forged_route(world, tries_the_change):
    with closing(Backbone(world, Bird, controllers=3)) as net:
        site, cache, acme = net.site, StayRtr(world), net.add_customer("acme")
        cache.publish({OWN: 65001, FORGED: 64999})
        cache.start()
        net.site_config["rpki_caches"] = [cache.config]
        near, far = acme.add_router(65001, [Route(OWN)], origin_validation="reject_invalid"), acme.add_router(65002)
        net.start()
        eventually(lambda: '"rpki": "valid"' in site.perch("show routes acme --json"))
        site.wait_until_all_vote()
        cache.process.kill()
        eventually(lambda: "rpki_caches_lost" in site.perch("status --json", check=False))

        leader, config = site.json("status")["leader"], site.json("get site")["config"]
        admin = Api(site, admin_token(site), leader)
        ticket = admin.ticket()
        other = Api(site, admin_token(site), next(name for name in site.names("controller") if name != leader))
        with site.cut_from_other_controllers(leader):
            if tries_the_change:
                del config["rpki_caches"]
                assert admin.ask("POST", f"/v1/apply?ticket={ticket}", {"site": config})[0] in (503, 504)
            eventually(lambda: other.get("/v1/status")[1]["leader"] not in (leader, None))
        time.sleep(5)
        assert eventually(lambda: site.json("get site"))["config"]["rpki_caches"] == [cache.config]

        near.router.announce(Route(FORGED))
        eventually(lambda: acme.peer(near)["received"] == 2)
        time.sleep(2)
        print(site.perch("status", check=False), site.perch("show routes acme"))
        assert far.router.prefixes() == {OWN}


def test_a_change_that_was_never_stored_costs_no_rpki_data(world):
    announce_a_forged_route(world, tries_the_change=True)


def test_control_with_no_change(world):
    announce_a_forged_route(world, tries_the_change=False)
