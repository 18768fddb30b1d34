"""Internet access between real routers: two upstream routers feed it as plain IPv4 and IPv6 unicast."""

from contextlib import closing

import pytest
from backbone import ASN, CORE_VNI, REFLECTOR, Backbone
from borders import BORDERS, BehindBorders
from routers import Bird, Route
from speaker import VPNV4, Speaker
from test_other_pes import PE, announcement
from world import eventually

TABLE = ["8.8.8.0/24", "2001:4860::/32"]
DEFAULTS = ["0.0.0.0/0", "::/0"]
PUBLIC = ["203.0.113.0/25", "2001:db8:1::/48"]
OTHERS_PUBLIC = "203.0.113.128/25"
PRIVATE = "10.1.0.0/16"
BLACKHOLE = "65535:666"
NO_EXPORT = "65535:65281"
TARGETS = {"table": "64500:901", "defaults": "64500:902", "customers": "64500:903"}


def answers(link, source, destination):
    return " 0 received" not in link.router.run(f"ping -c 2 -i 0.05 -W 1 -I {source} {destination}", check=False)


def attach(net, name, asn, routes, addresses, **config):
    link = net.add_customer(name, vpn={}, **config).add_router(asn, [Route(prefix) for prefix in routes])
    link.router.run("\n".join(f"ip address add {address} dev lo" for address in addresses))
    return link


def test_customers_reach_the_internet_only_from_their_public_prefixes_through_moves(world):
    with closing(Backbone(world, Bird, hosts=4)) as net:
        net.site_config = {"reflectors": [], "borders": {"internet_targets": TARGETS}}
        upstreams = [attach(net, name, 3356, TABLE + DEFAULTS, ["8.8.8.8", "2001:4860::8"], internet="gateway")
                     for name in ("north", "south")]
        small = attach(net, "small", 65001, [*PUBLIC, PRIVATE, "203.0.113.192/26"],
                       ["203.0.113.1", "2001:db8:1::1", "10.1.0.1"], internet="default", public_prefixes=PUBLIC)
        large = attach(net, "large", 65002, [OTHERS_PUBLIC], ["203.0.113.129"],
                       internet="full", public_prefixes=[OTHERS_PUBLIC])
        net.apply()
        for link in net.links:
            link.router.serve(link.neighbour["asn"], [link.session], link.theirs, link.routes)
        eventually(lambda: small.router.prefixes() == set(DEFAULTS))
        eventually(lambda: large.router.prefixes() == set(TABLE + DEFAULTS))
        eventually(lambda: all(each.router.prefixes() == {*PUBLIC, OTHERS_PUBLIC} for each in upstreams))
        flows = [(small, "203.0.113.1", "8.8.8.8"), (small, "2001:db8:1::1", "2001:4860::8"),
                 (large, "203.0.113.129", "203.0.113.1")]
        eventually(lambda: all(answers(*flow) for flow in flows))
        connections = [link.router.connections() for link in net.links]

        for name in ("small", "north", "border:a"):
            net.site.move(name)
        net.site.move("small", "gate")
        assert all(answers(*flow) for flow in flows)
        assert not answers(small, "10.1.0.1", "8.8.8.8")
        eventually(lambda: net.site.json("show circuits small")["drops"].get("not_public") == 2)
        assert not answers(upstreams[0], "8.8.8.8", "10.1.0.1")

        small.router.announce(Route("203.0.113.7/32", communities=frozenset({BLACKHOLE})))
        eventually(lambda: all(BLACKHOLE in each.router.route("203.0.113.7/32").communities for each in upstreams))
        assert [link.router.connections() for link in net.links] == connections


def test_a_pe_behind_a_reflector_feeds_the_internet_as_a_vpn_but_gets_no_route_into_a_customers(world):
    with closing(BehindBorders(world, addresses=[REFLECTOR], peer={"vpns": "external"})) as net:
        net.site_config["borders"]["internet_targets"] = TARGETS
        office = attach(net, "large", 65002, [OTHERS_PUBLIC, "25.0.0.0/8"], [],
                        internet="full", public_prefixes=[OTHERS_PUBLIC])
        pe = Speaker(world.machine("pe"))
        pe.machine.attach(CORE_VNI, [f"{PE}/16"], [net.gateways[0].address])
        net.apply()
        net.reflector.reflect(net.site.perch("reflector-config bird").replace(BORDERS["border:b"], PE))
        office.router.serve(65002, [office.session], office.theirs, office.routes)
        eventually(lambda: pe.open(pe.dial(REFLECTOR), ASN, [VPNV4]))
        for prefix, target in ("25.1.0.0/16", 901), (PRIVATE, 901), (TABLE[0], 901), (DEFAULTS[0], 902):
            pe.send(announcement(prefix, [100], rd=9, target=target))
        eventually(lambda: office.router.prefixes() == {TABLE[0], DEFAULTS[0]})
        eventually(lambda: OTHERS_PUBLIC in net.reflector.prefixes())
        assert "25.0.0.0/8" not in net.reflector.prefixes()

        net.site.move("large")
        office.router.withdraw("25.0.0.0/8")
        eventually(lambda: office.router.prefixes() == {TABLE[0], DEFAULTS[0], "25.1.0.0/16"})


def test_only_a_blackhole_route_reaches_the_upstream_router_despite_no_export(world):
    with closing(Backbone(world, Bird, hosts=4)) as net:
        net.site_config = {"reflectors": [], "borders": {"internet_targets": TARGETS}}
        upstream = attach(net, "north", 3356, DEFAULTS, [], internet="gateway").router
        victim = attach(net, "small", 65001, PUBLIC, [], internet="default", public_prefixes=PUBLIC).router
        net.apply()
        for link in net.links:
            link.router.serve(link.neighbour["asn"], [link.session], link.theirs, link.routes)
        eventually(lambda: upstream.prefixes() == set(PUBLIC))
        victim.announce(Route("203.0.113.8/32", communities=frozenset({NO_EXPORT})))
        eventually(lambda: "203.0.113.8/32" in net.site.perch("show routes north"))

        hosts = ["203.0.113.7/32", "2001:db8:1::7/128"]
        victim.announce(*(Route(host, communities=frozenset({BLACKHOLE, NO_EXPORT})) for host in hosts))
        eventually(lambda: upstream.prefixes() == {*PUBLIC, *hosts})
        assert all({BLACKHOLE, NO_EXPORT} <= upstream.route(host).communities for host in hosts)


def test_public_prefixes_that_are_private_or_overlap_the_core_are_refused(world):
    with closing(Backbone(world, Bird, hosts=4)) as net:
        net.site_config = {"reflectors": [], "borders": {"internet_targets": TARGETS}}
        customer = net.add_customer("small", vpn={}, internet="default")
        for prefix, conflict in [("10.1.0.0/16", "10.0.0.0/8"), ("172.0.0.0/8", "172.16.0.0/12"),
                                 ("fd00:1::/48", "fc00::/7"), ("100.64.3.0/24", "the core subnet")]:
            customer.config["public_prefixes"] = [prefix]
            with pytest.raises(AssertionError, match=f"{prefix} overlaps {conflict}"):
                net.apply()
        customer.config["public_prefixes"] = PUBLIC
        net.apply()
