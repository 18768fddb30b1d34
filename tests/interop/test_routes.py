"""Routes and their attributes, as a customer's routers see them. `near` and `far` have a sandbox each."""

from backbone import ASN
from cells import as_customer
from routers import Bird, Gobgp, Route
from tables import add_feeder

A, B, C = "10.1.0.0/16", "10.2.3.0/24", "10.3.0.1/32"
A6, B6 = "2001:db8:1::/48", "2001:db8:2::1/128"
GRACEFUL_SHUTDOWN, BLACKHOLE, NO_EXPORT = "65535:0", "65535:666", "65535:65281"


def tagged(prefix, *communities):
    return Route(prefix, communities=frozenset(communities))


def exchange_routes(backbone, first, second, **settings):
    near = backbone.add_customer("near").add_router(65001, [Route(first)], **settings)
    far = backbone.add_customer("far").add_router(4200000002, [Route(second)], **settings)
    backbone.start()
    backbone.expect_prefixes(far.router, first)
    backbone.expect_prefixes(near.router, second)
    for link, prefix, origin in ((far, first, 65001), (near, second, 4200000002)):
        route = link.router.route(prefix)
        assert (route.as_path, route.next_hop, route.communities) == ((ASN, origin), link.ours[route.family], set())
    near.router.withdraw(first)
    backbone.expect_prefixes(far.router)
    backbone.assert_no_reset()


@as_customer("IPv4 session and routes, 4-byte AS", short=4)
def test_ipv4(backbone):
    exchange_routes(backbone, A, C, families=["ipv4"])


@as_customer("IPv6 session and routes", short=4)
def test_ipv6(backbone):
    exchange_routes(backbone, A6, B6, over="ipv6", families=["ipv6"])


@as_customer("IPv6 routes on an IPv4 session")
def test_ipv6_routes_on_an_ipv4_session(backbone):
    exchange_routes(backbone, A6, B6)


@as_customer("static and connected routes")
def test_static_and_connected_routes(backbone):
    customer = backbone.add_customer("near", advertise_connected=True)
    near = customer.add_router(65001)
    far = backbone.add_customer("far").add_router(65002)
    customer.config["static_routes"] = [{"prefix": A, "via": [near.theirs["ipv4"]]}, {"prefix": A6}]
    near.router.run("ip address add 10.1.0.1/32 dev lo")
    backbone.start()
    backbone.expect_prefixes(far.router, A, A6, "10.0.1.0/24", "fd00:1::/64")
    assert far.router.route(A).as_path == (ASN,)

    backbone.customers[1].config["advertise_connected"] = True  # for the replies
    customer.config["advertise_connected"] = False
    backbone.apply()
    backbone.expect_prefixes(far.router, A, A6, "10.0.2.0/24", "fd00:2::/64")
    backbone.expect(lambda: far.reaches("10.1.0.1"))
    backbone.assert_no_reset()


@as_customer("default origination")
def test_default_origination(backbone):
    near = backbone.add_customer("near").add_router(65001, default_originate=True)
    backbone.start()
    backbone.expect_prefixes(near.router, "0.0.0.0/0", "::/0")
    near.neighbour["default_originate"] = False
    backbone.apply()
    backbone.expect_prefixes(near.router)
    backbone.assert_no_reset()


@as_customer("ECMP by flow")
def test_equal_paths_share_flows_and_a_flow_keeps_its_path(backbone):
    customer = backbone.add_customer("near", max_paths=2)
    twins = [customer.add_router(65001, [Route(C)]) for _ in range(2)]
    sender = customer.add_router(65002)
    for twin in twins:
        twin.router.run("ip address add 10.3.0.1/32 dev lo; nft -f -", stdin="""table ip seen {
            set ports { type inet_service; flags dynamic; }
            chain arrivals { type filter hook input priority 0;
                             ip daddr 10.3.0.1 add @ports { udp dport } drop; }; }""")
    backbone.start()
    backbone.expect(lambda: all(customer.peer(twin)["accepted"] == 1 for twin in twins))
    ports = set(range(5000, 5064))

    def each_flow_takes_one_path_and_both_are_used():
        sender.router.run("/usr/bin/python3", stdin=f"""from socket import *
s = socket(AF_INET, SOCK_DGRAM); s.bind(("", 4000))
for port in {ports}: s.sendto(b"", ("10.3.0.1", port))""")
        shown = [twin.router.run("nft list set ip seen ports") for twin in twins]
        left, right = ({port for port in ports if str(port) in text} for text in shown)
        assert left ^ right == ports and min(len(left), len(right)) >= 16

    backbone.expect(each_flow_takes_one_path_and_both_are_used)


@as_customer("route refresh", needs="asking_for_refresh")
def test_route_refresh(backbone):
    backbone.add_customer("near").add_router(65001, [Route(A), Route(A6)])
    far = backbone.add_customer("far").add_router(65002)
    backbone.start()
    backbone.expect_prefixes(far.router, A, A6)
    before = far.router.updates_from(far.session.address)
    far.router.refresh(far.session.address)
    backbone.expect(lambda: far.router.updates_from(far.session.address) == before + 2)
    backbone.expect_prefixes(far.router, A, A6)
    backbone.assert_no_reset()


@as_customer("as-override with site of origin")
def test_as_override_reaches_other_sites_but_not_the_routes_own(backbone):
    backbone.add_customer("near").add_router(65001, [Route(A)], as_override=True, site_of_origin="64500:101")
    customer = backbone.add_customer("far")
    same_site = customer.add_router(65001, as_override=True, site_of_origin="64500:101")
    other_site = customer.add_router(65001, [Route(B)], as_override=True, site_of_origin="64500:102")
    backbone.start()
    backbone.expect_prefixes(other_site.router, A)
    assert other_site.router.route(A).as_path == (ASN, ASN)
    backbone.expect_prefixes(same_site.router, B)
    assert "origin:64500:101" in backbone.reflector.route(A).communities


@as_customer("allowas-in")
def test_allowas_in(backbone):
    disguise = {}
    if backbone.daemon is Gobgp:  # it sends no peer a path that holds the peer's AS
        disguise = {"local_as": 64499}
        backbone.reflector = Bird(backbone.reflector.machine)
    near = backbone.add_customer("near").add_router(65001, **disguise)
    add_feeder(backbone.world, near, 65101).announce(Route(A), Route(B, (ASN,)), Route(C, (ASN, ASN)))
    far = backbone.add_customer("far").add_router(65002)
    backbone.start()
    backbone.expect_prefixes(far.router, A)
    near.neighbour["allowas_in"] = 1
    backbone.apply()
    backbone.expect_prefixes(far.router, A, B)
    assert far.router.route(B).as_path == (ASN, 65001, 65101, ASN)
    backbone.assert_no_reset()


@as_customer("local-as")
def test_local_as(backbone):
    near = backbone.add_customer("near").add_router(65001, [Route(A)], local_as=64499)
    far = backbone.add_customer("far").add_router(65002, [Route(B)])
    backbone.start()
    backbone.expect_prefixes(near.router, B)
    backbone.expect_prefixes(far.router, A)
    assert near.router.route(B).as_path == (64499, 65002)
    assert far.router.route(A).as_path == (ASN, 65001)


@as_customer("remove-private-as")
def test_remove_private_as(backbone):
    customer = backbone.add_customer("near")
    for asn, prefix in ((65001, A), (4200000001, B), (64496, C)):
        customer.add_router(asn, [Route(prefix)])
    far = backbone.add_customer("far").add_router(65002, remove_private_as=True)
    backbone.start()
    backbone.expect_prefixes(far.router, A, B, C)
    assert [far.router.route(prefix).as_path for prefix in (A, B, C)] == [(ASN,), (ASN,), (ASN, 64496)]


@as_customer("standard, extended and large communities", short=4)
def test_communities(backbone):
    # A route target from a customer must go no further: it would choose the route's VPN.
    sent = tagged(A, "65001:1", "65001:2", "4200000001:1:2", "4200000001:3:4", "target:64500:99")
    change = {"remove_communities": ["65001:2", "4200000001:3:4"],
              "add_communities": ["64500:5", "64500:6:7", "origin:64500:8"]}
    customer = backbone.add_customer("near")
    customer.config["policies"].append({"name": "mark", "terms": [{"set": change}]})
    customer.add_router(65001, [sent], import_policy="mark")
    far = backbone.add_customer("far").add_router(65002)
    backbone.start()
    backbone.expect_prefixes(far.router, A)
    expected = {"65001:1", "4200000001:1:2", *change["add_communities"]}
    assert far.router.route(A).communities == expected
    assert backbone.reflector.route(A).communities == expected | {"target:64500:1"}


@as_customer("no-export and no-advertise")
def test_well_known_communities(backbone):
    customer = backbone.add_customer("near")
    customer.config["policies"].append({"name": "confine", "terms": [
        {"match": {"communities": ["65001:1"]}, "set": {"add_communities": ["no-export"]}},
        {"match": {"communities": ["65001:2"]}, "set": {"add_communities": ["no-advertise"]}}, {}]})
    customer.add_router(65001, [Route(A), tagged(B, "65001:1"), tagged(C, "65001:2")], import_policy="confine")
    far = backbone.add_customer("far").add_router(65002)
    backbone.start()
    backbone.expect_prefixes(backbone.reflector, A, B)
    assert NO_EXPORT in backbone.reflector.route(B).communities
    backbone.expect_prefixes(far.router, A)


@as_customer("graceful shutdown (RFC 8326)")
def test_graceful_shutdown_from_either_side(backbone):
    customer = backbone.add_customer("near")
    primary = customer.add_router(65001, [Route(A)])
    customer.config["policies"].append({"name": "backup", "terms": [{"set": {"local_pref": 50}}]})
    customer.add_router(65003, [Route(A)], import_policy="backup")
    far = backbone.add_customer("far").add_router(65002, [Route(B)])
    backbone.start()

    def expect_origin(asn):
        backbone.expect(lambda: far.router.route(A).as_path == (ASN, asn))

    expect_origin(65001)
    primary.router.announce(tagged(A, GRACEFUL_SHUTDOWN))
    expect_origin(65003)
    primary.router.announce(Route(A))
    expect_origin(65001)
    primary.neighbour["graceful_shutdown"] = True
    backbone.apply()
    expect_origin(65003)
    backbone.expect(lambda: primary.router.route(B).communities == {GRACEFUL_SHUTDOWN})
    backbone.assert_no_reset()


@as_customer("blackhole (RFC 7999)")
def test_blackhole(backbone):
    customer = backbone.add_customer("near", advertise_connected=True)
    victim = customer.add_router(65001, [Route(A)], blackhole=True)
    attacker = customer.add_router(65002)
    victim.router.run("ip address add 10.1.0.1/32 dev lo; ip address add 10.1.0.2/32 dev lo")
    backbone.start()
    backbone.expect(lambda: attacker.reaches("10.1.0.1"))
    victim.router.announce(tagged("10.1.0.1/32", BLACKHOLE))
    backbone.expect(lambda: not attacker.reaches("10.1.0.1") and attacker.reaches("10.1.0.2"))
    assert BLACKHOLE in backbone.reflector.route("10.1.0.1/32").communities
    victim.router.withdraw("10.1.0.1/32")
    backbone.expect(lambda: attacker.reaches("10.1.0.1"))


@as_customer("no policy, no routes (RFC 8212)")
def test_no_policy_means_no_routes(backbone):
    customer = backbone.add_customer("near")
    near = customer.add_router(65001, [Route(A)])
    other = customer.add_router(65002, [Route(B)])
    del near.neighbour["import_policy"], near.neighbour["export_policy"]
    backbone.start()
    backbone.expect(lambda: customer.peer(near)["received"] == customer.peer(other)["accepted"] == 1)
    backbone.expect_prefixes(backbone.reflector, B)  # so a leak has had its time
    assert customer.peer(near)["accepted"] == customer.peer(near)["advertised"] == 0
    assert near.router.prefixes() == other.router.prefixes() == set()
    near.neighbour.update(import_policy="all", export_policy="all")
    backbone.apply()
    backbone.expect_prefixes(near.router, B)
    backbone.expect_prefixes(other.router, A)
    backbone.assert_no_reset()


@as_customer("policy: lists, paths, communities")
def test_policy(backbone):
    origin = backbone.add_customer("near")
    origin.add_router(65001, [Route(A), Route(B), Route(C), tagged(A6, "65001:1:9"), Route(B6)])
    origin.add_router(65003, [Route("10.4.0.0/16")])
    customer = backbone.add_customer("far", prefix_lists=[{"name": "long", "prefixes": ["10.0.0.0/8 ge 25"]}])
    customer.config["policies"].append({"name": "out", "terms": [
        {"match": {"prefix_list": "long"}, "action": "reject"},
        {"match": {"as_path": "_65003$"}, "set": {"prepend": [ASN, ASN]}},
        {"match": {"communities": ["65001:1:9"]}, "set": {"med": 9}},
        {"match": {"prefixes": ["10.0.0.0/8 ge 17 le 24"]}, "set": {"add_communities": ["64500:24"]}, "action": "next"},
        {"match": {"family": "ipv4"}, "set": {"med": 4}}]})
    far = customer.add_router(65002, export_policy="out")
    backbone.start()
    backbone.expect_prefixes(far.router, A, B, A6, "10.4.0.0/16")
    assert {route.prefix: (route.as_path, route.med, route.communities) for route in far.router.routes()} == {
        A: ((ASN, 65001), 4, set()),
        B: ((ASN, 65001), 4, {"64500:24"}),
        A6: ((ASN, 65001), 9, {"65001:1:9"}),
        "10.4.0.0/16": ((ASN, ASN, ASN, 65003), None, set())}


@as_customer("policy change: no reset, only differences")
def test_a_change_of_policy_sends_only_the_differences(backbone):
    prefixes = [f"10.1.{i}.0/24" for i in range(20)]
    backbone.add_customer("near").add_router(65001, [tagged(prefix, f"65001:{i}") for i, prefix in enumerate(prefixes)])
    customer = backbone.add_customer("far")
    far = customer.add_router(65002)
    backbone.start()
    backbone.expect_prefixes(far.router, *prefixes)
    before = far.router.updates_from(far.session.address)
    customer.config["policies"][0]["terms"][:0] = [{"match": {"communities": ["65001:0"]}, "action": "reject"},
                                                   {"match": {"communities": ["65001:1"]}, "set": {"med": 7}}]
    backbone.apply()
    backbone.expect(lambda: far.router.prefixes() == set(prefixes[1:]) and far.router.route(prefixes[1]).med == 7)
    assert far.router.updates_from(far.session.address) == before + 2
    backbone.assert_no_reset()
