"""Owner and standby fall silent, and with them one controller of three. Gate, shadow and a majority are left, so BFD
at its default 3 x 300 ms must hold."""

import json
import time
from contextlib import closing

import pytest
from backbone import Backbone
from hosts import Host
from whole_site import Stream, wait_until_protected
from routers import Bird, Route
from world import eventually

pytestmark = pytest.mark.long

SERVER = "172.24.0.1"


def assert_the_session_goes_on(world, with_the_leader):
    with closing(Backbone(world, Bird, hosts=3, io_nodes=3, controllers=3)) as backbone:
        site, acme = backbone.site, backbone.add_customer("acme")
        west = Host(backbone, acme, 1)
        office = acme.add_router(65001, [Route("172.24.0.0/16")], session={"bfd": True}, bfd={})
        office.router.run(f"ip address add {SERVER}/32 dev lo")
        backbone.start()
        eventually(lambda: west.reaches(SERVER) and office.router.bfd_is_up())
        wait_until_protected(site, "acme")
        time.sleep(3)

        leader, row = json.loads(site.perch("status --json", check=False))["leader"], site.customer("acme")
        controller = next(name for name in site.names("controller") if (name == leader) == with_the_leader)
        connections = office.router.connections()
        with Stream(west.machine, office.router.machine, SERVER) as stream:
            site.kill(controller, row["owner"], row["standby"], silently=True)
            time.sleep(10)
        print(f"lost {stream.lost} of {stream.sent}")
        assert office.router.connections() == connections


def test_the_lost_controller_is_the_leader(world):
    assert_the_session_goes_on(world, with_the_leader=True)


def test_control_it_is_a_follower(world):
    assert_the_session_goes_on(world, with_the_leader=False)
