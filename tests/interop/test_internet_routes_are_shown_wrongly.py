"""What a sandbox says that it sends a border, beside what that border has from it."""

import re
from contextlib import closing

import pytest
from border_network import BORDERS, INTERNET, Network
from world import eventually

PUBLIC, PRIVATE = "203.0.113.0/24", "10.1.0.0/16"


@pytest.fixture
def net(world):
    with closing(Network(world)) as net:
        net.borders["ams"]["internet_targets"] = INTERNET
        upstream = net.add("north", "0.0.0.0/0", internet="gateway", asn=3356)
        office = net.add("acme", PRIVATE, PUBLIC, internet="default", public_prefixes=[PUBLIC])
        net.apply()
        net.wait_until_healthy()
        eventually(lambda: bool(upstream.router.routes and office.router.routes))
        yield net


def assert_shown_as_sent(net, name, prefix):
    def targets(command):
        return set(re.findall(r"target:[\d.:]+", net.site.perch(command)))

    sent = targets(f"show routes border:a {prefix} --peer {next(c.address for c in net.customers if c.name == name)}")
    shown = targets(f"explain {name} {prefix}"), targets(
        f"show routes {name} {prefix} --peer {BORDERS['ams'][0]} --advertised")
    assert sent and shown == (sent, sent)


def test_a_gateways_route_is_shown_as_it_is_sent(net):
    assert_shown_as_sent(net, "north", "0.0.0.0/0")


def test_so_is_a_public_prefix(net):
    assert_shown_as_sent(net, "acme", PUBLIC)


def test_a_route_that_is_too_long_for_the_internet_says_so(net):
    [office] = [customer for customer in net.customers if customer.name == "acme"]
    office.config["public_prefixes"].append("23.0.0.0/16")
    office.config["static_routes"] = [{"prefix": "23.0.0.0/25"}]
    net.apply()
    eventually(lambda: "not to the Internet, as it is over 8 bits" in net.site.perch("explain acme 23.0.0.0/25"))


def test_control_so_is_a_private_one(net):
    assert_shown_as_sent(net, "acme", PRIVATE)
