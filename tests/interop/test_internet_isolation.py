"""What one Internet customer, or one slip in the config, can cost the others. Limits are low, so that few routes do."""

import json
import random
from contextlib import closing

import pytest
from backbone import Backbone
from routers import Bird, Route
from speaker import AS_PATH, IPV6, MP_REACH, ORIGIN, Speaker, encode_attributes, mp_reach, nlri, packed, segment, update
from test_internet_access import DEFAULTS, OTHERS_PUBLIC, PRIVATE, PUBLIC, attach
from world import eventually

VPN = {"import_targets": ["64500:7"], "export_targets": ["64500:7"]}


@pytest.fixture
def net(world):
    with closing(Backbone(world, Bird, hosts=4, hold_s=30)) as net:
        targets = {"table": "64500:901", "defaults": "64500:902", "customers": "64500:903"}
        net.site_config = {"reflectors": [], "borders": {"internet_targets": targets}}
        yield net


def serve(*links):
    for link in links:
        link.router.serve(link.neighbour["asn"], [link.session], link.theirs, link.routes)


def subnet(number):
    return f"2001:db8:1:{number:x}::/64"


def add_three(net, **config):
    """An upstream router, a customer that is to deaggregate its /48, and a bystander."""
    return (attach(net, "north", 3356, DEFAULTS, [], internet="gateway", **config),
            attach(net, "noisy", 65001, [], [], internet="default", public_prefixes=PUBLIC, **config),
            attach(net, "quiet", 65002, [OTHERS_PUBLIC], [], internet="default", public_prefixes=[OTHERS_PUBLIC]))


def overfill_the_borders(net):
    """Returns the upstream router and the bystander's."""
    net.site_config["borders"]["memory_mb"] = 16
    upstream, noisy, quiet = add_three(net)
    net.apply()
    serve(upstream, quiet)
    eventually(lambda: upstream.router.prefixes() == {OTHERS_PUBLIC})
    speaker, draw = Speaker(noisy.router.machine), random.Random(1)
    eventually(lambda: speaker.join(noisy))
    for number in range(60_000):
        path = segment([65001, *draw.sample(range(100_000, 4_000_000_000), 45)])
        reach = mp_reach(IPV6, packed(noisy.theirs["ipv6"]), nlri(subnet(number)))
        speaker.send(update(encode_attributes({ORIGIN: b"\0", AS_PATH: path, MP_REACH: reach})))
    eventually(lambda: net.customers[1].peer(noisy)["received"] == 60_000)
    for border in "border:a", "border:b":
        eventually(lambda: bool(net.site.peers(border)[net.customers[1].address].get("incomplete_targets")))
    return upstream.router, quiet.router


def test_a_customer_within_its_limits_costs_the_gateway_no_session(net):
    upstream, noisy, quiet = add_three(net, limits={"routes": 1000})
    net.apply()
    serve(upstream, noisy, quiet)
    eventually(lambda: net.site.customer("north")["established"] == 3)
    # The bystander's route comes last, to show that the gateway has had the others.
    noisy.router.announce(*(Route(subnet(number)) for number in range(1, 990)))
    eventually(lambda: net.customers[1].peer(noisy)["received"] == 989)
    quiet.router.announce(Route("203.0.113.192/26"))

    def resets():
        return sum(peer["resets"] for peer in net.site.peers("north").values())

    eventually(lambda: resets() > 0 or net.site.perch("show routes north").count("203.0.113.192/26") == 2)
    assert resets() == 0, "the gateway has closed a session"


def test_a_gateway_imports_no_vpn(net):
    upstream = attach(net, "north", 3356, DEFAULTS, [], internet="gateway")
    office = attach(net, "acme", 65001, [PRIVATE], [], internet="default", public_prefixes=PUBLIC)
    for customer in net.customers:
        customer.config["vpn"] = VPN
    try:
        net.apply()
    except AssertionError as refusal:
        assert "customers[0].vpn" in str(refusal)
        return
    serve(upstream, office)
    eventually(lambda: PRIVATE in net.site.perch("show routes border:a") and bool(office.router.prefixes()))
    office.router.announce(Route(PUBLIC[0]))
    eventually(lambda: PUBLIC[0] in upstream.router.prefixes())
    assert PRIVATE not in upstream.router.prefixes(), "a private route has reached the Internet"


def test_a_customer_that_fills_the_borders_leaves_room_for_anothers_public_prefixes(net):
    upstream, bystander = overfill_the_borders(net)
    routes = [Route(f"203.0.113.{host}/32", as_path=(host,)) for host in range(192, 256)]
    bystander.announce(*routes)

    def have_arrived():
        shown = upstream.ask("show route table master4")
        assert all(route.prefix in shown for route in routes), "the bystander's routes are dropped"

    eventually(have_arrived, within_s=5)


def test_the_status_names_a_border_that_drops_routes(net):
    overfill_the_borders(net)

    def is_named():
        problems = json.loads(net.site.perch("status --json", check=False))["problems"]
        assert any("border:a" in each["message"] and "routes" in each["message"] for each in problems), \
            "the status does not say so"

    eventually(is_named, within_s=5)
