"""The underlay to a switch carries 1,550 bytes, which is enough for untagged circuits of MTU 1,500 and no more."""

import json
import time
from contextlib import closing

import pytest
from backbone import Backbone
from scripted_switch import ICMP, Switch, add_station, udp
from routers import Bird
from world import eventually

pytestmark = pytest.mark.long


def add_router(switch, customer, number, **options):
    router = add_station(switch, customer, number, **options)
    customer.config.setdefault("static_routes", []).append({"prefix": f"172.24.{number}.0/24", "via": [router.ipv4]})
    return router


def send_full_size(world, other_routers, add_receiver, size, **circuit):
    """The packet must arrive, or its sender be told that it is too big and the status say why."""
    with closing(Backbone(world, Bird)) as net:
        site = net.site
        narrow, wide = Switch(world, site, "narrow"), Switch(world, site, "wide")
        narrow.underlay_mtu = 1550
        for number in range(1, other_routers + 1):
            add_router(narrow, net.add_customer(f"other{number}", vpn={}), number)
        acme = net.add_customer("acme")
        receiver, sender = add_receiver(narrow, acme, 100, mtu=size, **circuit), add_router(wide, acme, 101, mtu=size)
        net.start()

        def send(size):
            sender.send(sender.gateway, udp(sender.ipv4, receiver.ipv4, 9, 9, bytes(size - 28)))
            time.sleep(0.3)
            if any(len(each.data) == size for each in receiver.got):
                return "delivered"
            return "too big" if any(each.protocol == ICMP and each.payload[:2] == b"\3\4"
                                    for each in sender.got) else "lost"

        eventually(lambda: send(1400) == "delivered")

        def check():
            status = json.loads(site.perch("status --json", check=False))
            assert (send(size), [each["kind"] for each in status["problems"]
                                 if each["kind"] == "path_mtu"]) == ("too big", ["path_mtu"])

        try:
            eventually(check, within_s=45)
        finally:
            print(site.perch("status", check=False))
            print(site.perch(f"trace acme {sender.ipv4} {receiver.ipv4} --size {size}", check=False))


def test_a_tagged_circuit_beside_32_untagged_ones_is_measured(world):
    send_full_size(world, 32, add_router, 1500, vlans=(7,))


def test_control_a_tagged_circuit_beside_31_untagged_ones_is_measured(world):
    send_full_size(world, 31, add_router, 1500, vlans=(7,))


def test_a_jumbo_circuit_of_plain_hosts_is_measured(world):
    send_full_size(world, 2, add_station, 9000)


def test_control_a_jumbo_circuit_with_a_router_is_measured(world):
    send_full_size(world, 2, add_router, 9000)
