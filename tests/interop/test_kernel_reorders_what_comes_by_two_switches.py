"""A router sends each of two flows by a switch of its own, as over a bond to two leaves. Each keeps its order."""

import os
import time
from contextlib import closing

import pytest
from backbone import Backbone
from routers import Bird
from scripted_switch import Station, Switch, add_station, udp
from world import REAL_ROOT, eventually

pytestmark = [pytest.mark.long, pytest.mark.skipif(not REAL_ROOT, reason="kernel programs need root")]


def overtaken(world, fast_path, by_both):
    with closing(Backbone(world, Bird, io_apart=True, fast_path=fast_path, hold_s=30)) as net:
        site, acme = net.site, net.add_customer("acme")
        one, two, three = (Switch(world, site, name) for name in ("one", "two", "three"))
        router, server = add_station(one, acme, 1), add_station(three, acme, 2)
        router.circuit["switches"].append(two.address)
        other_leg = Station(two, router.vni, [router.ipv4])
        other_leg.mac, other_leg.is_alive = router.mac, by_both
        net.start()

        def is_well():
            router.send(router.gateway, udp(router.ipv4, server.ipv4, 5, 5, b"x"))
            server.send(server.gateway, udp(server.ipv4, router.ipv4, 5, 5, b"x"))
            time.sleep(0.1)
            return bool(server.got and (router.got or other_leg.got)) and site.customer("acme")["protected"]

        eventually(is_well)
        time.sleep(4)
        one._learned = two._learned = one._learned | two._learned
        cores, number = os.sched_getaffinity(0), 0
        os.sched_setaffinity(0, [min(cores)])  # or Linux itself could reorder
        try:
            for _ in range(300):
                for leg, port in (router, 1), (other_leg if by_both else router, 2):
                    for number in range(number + 1, number + 9):
                        leg.send(router.gateway, udp(router.ipv4, server.ipv4, port, 9, number.to_bytes(8)))
                time.sleep(0.008)
        finally:
            os.sched_setaffinity(0, cores)
        time.sleep(1)
        flows = [[int.from_bytes(each.payload[8:]) for each in server.got if each.ports == (port, 9)]
                 for port in (1, 2)]
        assert sum(map(len, flows)) == number
        return sum(before > after for flow in flows for before, after in zip(flow, flow[1:]))


@pytest.mark.known_bug("QK4", r"by_both=True\) == 0")
def test_flows_by_two_switches_keep_their_order(world):
    assert overtaken(world, "tc", by_both=True) == 0


@pytest.mark.parametrize("fast_path, by_both", [("tc", False), ("udp", True)], ids=["one_switch", "user_space"])
def test_control(world, fast_path, by_both):
    assert overtaken(world, fast_path, by_both) == 0
