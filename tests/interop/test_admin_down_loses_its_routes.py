"""A router whose BFD is shut down goes on saying AdminDown, and goes on forwarding."""

import time
from contextlib import closing

import pytest
from backbone import Backbone
from scripted_switch import UP, Bfd, Switch, add_station, udp
from routers import Bird
from world import eventually

pytestmark = pytest.mark.long


def run(world, is_shut_down, crashes):
    with closing(Backbone(world, Bird, hosts=4)) as net:
        site, acme, switch = net.site, net.add_customer("acme"), Switch(world, net.site, "switch")
        router, client = add_station(switch, acme, 1), add_station(switch, acme, 2)
        route = {"prefix": "172.24.0.0/24", "via": [router.ipv4]}
        acme.config["static_routes"] = [route | {"bfd": {}} if crashes else route]

        def is_routed():
            router.got.clear()
            client.send(client.gateway, udp(client.ipv4, "172.24.0.1", 9, 9, b""))
            time.sleep(0.3)
            return any(each.destination == "172.24.0.1" for each in router.got)

        with closing(Bfd(router, "10.1.1.1")) as bfd:
            net.start()
            if crashes:
                eventually(lambda: bfd.state == UP)
                time.sleep(1)
            bfd.is_shut_down = is_shut_down
            time.sleep(8)
            assert is_routed()
            if crashes:
                eventually(lambda: site.customer("acme")["protected_as_site_allows"])
                placed = site.customer("acme")
                site.kill(placed["owner"], placed["shadow"])
            else:
                route["bfd"] = {}
                net.apply()
            time.sleep(25)
            assert is_routed(), site.perch("show routes acme")


def test_admin_down_keeps_the_route_when_bfd_is_added(world):
    run(world, is_shut_down=True, crashes=False)


def test_admin_down_keeps_the_route_when_both_hosts_crash(world):
    run(world, is_shut_down=True, crashes=True)


def test_control_a_running_session_keeps_the_route_when_bfd_is_added(world):
    run(world, is_shut_down=False, crashes=False)


def test_control_a_running_session_keeps_the_route_when_both_hosts_crash(world):
    run(world, is_shut_down=False, crashes=True)
