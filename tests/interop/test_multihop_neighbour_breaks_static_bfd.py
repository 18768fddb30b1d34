"""A static route has BFD with the router on its circuit. That router then becomes a BGP neighbour too, without
`bfd`."""

import time
from contextlib import closing

import pytest
from backbone import Backbone
from hosts import Host
from routers import Bird
from test_customers_without_bgp import OFFICE, OFFICE_SERVER, run_bfd
from world import eventually

pytestmark = pytest.mark.long


def add_a_neighbour(world, **neighbour):
    with closing(Backbone(world, Bird)) as net:
        site, acme = net.site, net.add_customer("acme")
        office, client = Host(net, acme, 1), Host(net, acme, 2)
        office.circuit["addresses"].append("10.255.0.1/32")
        acme.config["static_routes"] = [{"prefix": OFFICE, "via": [office.address["ipv4"]], "bfd": {}}]
        office.run(f"ip address add {OFFICE_SERVER}/32 dev lo")
        router = run_bfd(office)
        net.start()
        eventually(lambda: router.bfd_is_up() and client.reaches(OFFICE_SERVER))
        acme.config["neighbours"] = [{"address": office.address["ipv4"], "asn": 65001, **neighbour}]
        net.apply()
        time.sleep(15)
        print(site.perch("show routes acme"), site.perch("show neighbours acme"))
        assert client.reaches(OFFICE_SERVER) and router.bfd_is_up(), "the static route is gone"


def test_a_multihop_neighbour_leaves_the_static_route_alone(world):
    add_a_neighbour(world, multihop=2, local_address="10.255.0.1")


def test_control_a_direct_neighbour_leaves_the_static_route_alone(world):
    add_a_neighbour(world)
