"""The underlay is wide. One customer's router takes less than its circuit's `mtu`, behind a switch that another uses
too."""

import time
from contextlib import closing

import pytest
from backbone import Backbone
from scripted_switch import ICMP, Switch, add_station, udp
from routers import Bird
from world import eventually

pytestmark = pytest.mark.long


def send_a_jumbo_packet(world, other_routers_mtu):
    with closing(Backbone(world, Bird)) as net:
        site, shared, elsewhere = net.site, Switch(world, net.site, "shared"), Switch(world, net.site, "elsewhere")
        other, acme = net.add_customer("other", vpn={}), net.add_customer("acme")
        router = add_station(shared, other, 1, mtu=9000)
        router.mtu = other_routers_mtu
        other.config["static_routes"] = [{"prefix": "172.24.0.0/24", "via": [router.ipv4]}]
        desktop, server = add_station(shared, acme, 2), add_station(shared, acme, 3, mtu=9000)
        sender = add_station(elsewhere, acme, 4, mtu=9000)
        net.start()

        def arrives(to, size):
            to.got.clear()
            sender.send(sender.gateway, udp(sender.ipv4, to.ipv4, 9, 9, bytes(size - 28)))
            time.sleep(0.5)
            return bool(to.got)

        for each in desktop, server:
            eventually(lambda: arrives(each, 100))
        time.sleep(25)
        is_delivered = arrives(server, 8000)
        told = [int.from_bytes(each.payload[6:8]) for each in sender.got if each.protocol == ICMP]
        assert is_delivered, f"too big, with an MTU of {told}\n" + site.perch("status", check=False)


def test_one_customer_s_router_sets_no_limit_for_another(world):
    send_a_jumbo_packet(world, other_routers_mtu=1500)


def test_control_a_router_that_takes_its_circuit_s_mtu_sets_none(world):
    send_a_jumbo_packet(world, other_routers_mtu=9000)
