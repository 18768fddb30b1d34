"""An Internet gateway has no IPv4 default route but still its IPv6 one, so it does not announce 192.0.0.8/32. A
customer that imports only IPv4, that route included, then drops all that comes by it."""

import time
from contextlib import closing

import pytest
from border_network import INTERNET
from scripted_core import Core, arrivals, from_office
from world import eventually

pytestmark = pytest.mark.long

PUBLIC, SERVER, STRANGER = "203.0.113.0/24", "203.0.113.1", "30.0.0.1"


@pytest.mark.known_bug("RB4", r"assert comes_by\(second\)")
@pytest.mark.parametrize("defaults", [["::/0"], []], ids=["ipv4_drained", "control"])
def test_packets_come_in_by_a_gateway_without_an_ipv4_default_route(world, defaults):
    with closing(Core(world)) as net:
        net.borders["ams"]["internet_targets"] = INTERNET
        first = net.add("first", "0.0.0.0/0", "::/0", internet="gateway")
        second = net.add("second", *defaults, "30.0.0.0/8", internet="gateway")
        net.apply()
        # A PE stays known for 120 s after its last route, so the customer comes once the gateways have settled.
        eventually(lambda: "30.0.0.0/8" in net.site.perch("show routes border:b"))
        time.sleep(2)
        acme = net.add("acme", PUBLIC, internet="default", public_prefixes=[PUBLIC], vpn={"import_policy": "ipv4"})
        acme.config["policies"].append({"name": "ipv4", "terms": [{"match": {"family": "ipv4"}}]})
        net.apply()

        def comes_by(gateway):
            return bool(arrivals(from_office(gateway, STRANGER, SERVER), acme.port))

        eventually(lambda: PUBLIC in second.router.prefixes() and comes_by(first))
        time.sleep(3)
        assert PUBLIC in second.router.prefixes() and comes_by(first)
        assert comes_by(second), net.site.perch("show routes acme") + net.site.perch("show circuits acme")
