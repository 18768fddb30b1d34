"""After the loss of both hosts the gate must keep forwarding by the last routes, though a floating discard route
stands behind one of them."""

import json
import time
from contextlib import closing

import pytest
from backbone import Backbone
from hosts import Host
from whole_site import Stream, kill_both_hosts, wait_until_protected
from routers import Bird, Route
from world import eventually

pytestmark = pytest.mark.alone

OFFICE, SERVER = "172.24.0.0/16", "172.24.0.1"


def packets_lost(world, has_anchor=True, other_routes=0, edit=None):
    with closing(Backbone(world, Bird, hold_s=90, hosts=4)) as backbone:
        site, acme = backbone.site, backbone.add_customer("acme")
        west = Host(backbone, acme, 1)
        office = acme.add_router(65001, [Route(OFFICE)],
                                 passive=True)  # it calls again after its next KEEPALIVE is refused
        office.router.run(f"ip address add {SERVER}/32 dev lo")
        acme.config["static_routes"] = [{"prefix": OFFICE, "distance": 250}] * has_anchor + [
            {"prefix": f"10.{100 + (n >> 8)}.{n & 255}.0/24", "via": [west.address["ipv4"]]}
            for n in range(other_routes)]
        backbone.start()
        eventually(lambda: west.reaches(SERVER))
        wait_until_protected(site, "acme")
        with Stream(west.machine, office.router.machine, SERVER) as stream:
            kill_both_hosts(site, "acme")
            time.sleep(1)
            if edit:
                config = site.customer("acme")["config"]
                edit(config)
                site.perch("apply -f -", stdin=json.dumps({"customers": [config]}))
            eventually(lambda: site.customer("acme")["state"] == "serving", 100)
        print(f"lost {stream.lost} of {stream.sent}")
        return stream.lost


def add_a_target(config):
    config["vpn"]["import_targets"].append("64500:77")


def test_last_routes_forward_for_a_customer_with_many_static_routes(world):
    assert packets_lost(world, other_routes=9000) <= 10


def test_last_routes_forward_when_an_import_target_is_added(world):
    assert packets_lost(world, edit=add_a_target) <= 10


def test_control_few_static_routes_and_no_change(world):
    assert packets_lost(world) <= 10


def test_control_no_floating_route(world):
    assert packets_lost(world, has_anchor=False, other_routes=9000, edit=add_a_target) <= 10
