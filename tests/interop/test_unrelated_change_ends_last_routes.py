"""After the loss of both hosts, disabling one office's router must not end the last routes of another."""

import time
from contextlib import closing

import pytest
from backbone import Backbone
from hosts import Host
from whole_site import Stream, kill_both_hosts, wait_until_protected
from routers import Bird, Route
from world import eventually

pytestmark = pytest.mark.alone

SERVER = "172.24.0.1"


def packets_lost(world, disables):
    with closing(Backbone(world, Bird, hold_s=90, hosts=4)) as backbone:
        site, acme = backbone.site, backbone.add_customer("acme")
        west = Host(backbone, acme, 1)
        office, other = acme.add_router(65001, [Route("172.24.0.0/16")], passive=True), acme.add_router(65002)
        office.router.run(f"ip address add {SERVER}/32 dev lo")
        backbone.start()
        eventually(lambda: west.reaches(SERVER))
        wait_until_protected(site, "acme")
        with Stream(west.machine, office.router.machine, SERVER) as stream:
            kill_both_hosts(site, "acme")
            time.sleep(1)
            if disables:
                site.perch(f"disable acme {other.theirs['ipv4']}")
            eventually(lambda: site.customer("acme")["state"] == "serving", 100)
        print(f"lost {stream.lost} of {stream.sent}")
        return stream.lost


def test_another_offices_last_routes_go_on_forwarding(world):
    assert packets_lost(world, disables=True) <= 10


def test_control_no_change(world):
    assert packets_lost(world, disables=False) <= 10
