"""One of two gateways loses its only upstream router, which had sent a large IPv4 table and a default route."""

import time
from contextlib import closing

import pytest
import speaker as bgp
from border_network import FLOWS, INTERNET, Flows, Network, Sink
from scripted_router import plain_update
from world import eventually

pytestmark = pytest.mark.long

PUBLIC, FAR, ROUTES = "203.0.113.0/24", "222.0.0.0/24", 900_000
HARD_RESET = bgp.message(bgp.NOTIFICATION, b"\6\x09\6\2")


def seconds_of_loss(world, defaults):
    with closing(Network(world, hosts=4)) as net:
        net.borders["ams"]["internet_targets"] = INTERNET
        north = net.add("north", FAR, *defaults, internet="gateway", asn=3356, expected_routes=ROUTES)
        south = net.add("south", *defaults, internet="gateway", asn=3356)
        for first in range(0, ROUTES, 5):
            prefixes = [f"{20 + (n >> 16)}.{n >> 8 & 255}.{n & 255}.0/24" for n in range(first, first + 5)]
            north.router.offer(first, plain_update(prefixes, [3356, 100_000 + first], north.theirs))
        office = net.add("acme", PUBLIC, internet="full", public_prefixes=[PUBLIC], expected_routes=2 * ROUTES,
                         neighbour={"export_policy": "few"})
        office.config["policies"].append({"name": "few", "terms": [{"match": {"prefixes": [FAR, *defaults]}}]})
        flows = Flows(office.router.machine, "203.0.113.1")
        at_north, at_south = Sink(north.router.machine, FAR), Sink(south.router.machine, FAR)
        net.apply()
        eventually(lambda: sum(peer["received"] for peer in net.site.peers("acme").values()) > 2 * ROUTES, within_s=120)
        net.wait_until_healthy()
        time.sleep(5)
        assert flows.arrivals("222.0.0", at_north, at_south) == [FLOWS, 0]

        north.router.is_away, lost_at = True, time.monotonic()
        north.router.send(HARD_RESET)
        while flows.arrivals("222.0.0", at_south, wait_s=0.05) != [FLOWS] and time.monotonic() < lost_at + 60:
            pass
        print(f"the flows have moved after {time.monotonic() - lost_at:.2f} s")
        return time.monotonic() - lost_at


def test_a_gateway_with_both_families_is_left_at_once(world):
    assert seconds_of_loss(world, ["0.0.0.0/0", "::/0"]) < 1


def test_control_a_gateway_with_only_ipv4_is_left_at_once(world):
    assert seconds_of_loss(world, ["0.0.0.0/0"]) < 1
