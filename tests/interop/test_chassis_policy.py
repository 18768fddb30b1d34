"""The policy that a chassis's customers have, as BIRD sees it while the sandbox is moved again and again."""

from collections.abc import Iterator
from contextlib import closing

import pytest
from backbone import ASN, Backbone
from routers import Bird, Route
from world import World

A, B, C, WHOLE, STATIC = "10.64.1.0/24", "10.64.2.0/24", "10.65.0.0/24", "10.64.0.0/16", "10.70.0.0/16"


@pytest.fixture
def net(world: World) -> Iterator[Backbone]:
    with closing(Backbone(world, Bird, moving=True)) as backbone:
        yield backbone


def test_a_chain_is_decided_by_the_first_term_that_accepts_or_rejects(net: Backbone) -> None:
    net.site_config = {"shared": {"policies": [{"name": "house", "terms": [
        {"match": {"prefixes": [C]}, "action": "reject"},
        {"set": {"add_communities": ["64500:1"]}, "action": "next"}]}]}}
    acme = net.add_customer("acme")
    acme.config["policies"].append(
        {"name": "own", "terms": [{"match": {"prefixes": [A, C]}, "set": {"local_pref": 150}}]})
    link = acme.add_router(65001, [Route(A), Route(B), Route(C)], import_policy=["shared/house", "own"])
    net.start()

    def seen() -> dict[str, tuple[int, list[str]]]:
        routes = [net.reflector.route(prefix) for prefix in net.reflector.prefixes()]
        return {route.prefix: (route.local_pref, route.communities_of("standard")) for route in routes}

    net.expect(lambda: seen() == {A: (150, ["64500:1"])})
    assert "rejected by term shared/house/1" in net.site.perch(f"show routes acme {C} --json")
    link.neighbour["import_policy"] = ["own", "shared/house", "all"]
    net.apply()
    net.expect(lambda: seen() == {A: (150, []), B: (100, ["64500:1"]), C: (150, [])})
    net.assert_no_reset()


def test_a_policy_tells_static_routes_and_preferences_apart_and_changes_those(net: Backbone) -> None:
    acme = net.add_customer("acme", advertise_connected=True, static_routes=[
        {"prefix": STATIC, "communities": ["64500:7", "64500:7:7"]}, {"prefix": C}])
    acme.config["vpn"]["export_policy"] = "out"
    acme.config["policies"] += [
        {"name": "in", "terms": [{"match": {"prefixes": [A]}, "set": {"local_pref_change": 50}, "action": "next"},
                                 {"set": {"local_pref_change": "+5"}}]},
        {"name": "out", "terms": [{"match": {"protocol": "static", "communities": ["64500:7"]}, "set": {"med": 7}},
                                  {"match": {"local_pref": 155}, "set": {"local_pref_change": -20}},
                                  {"match": {"protocol": "ebgp"}, "set": {"local_pref_change": -999}}]}]
    link = acme.add_router(65001, [Route(A), Route(B)], import_policy="in")
    net.start()
    net.expect(lambda: {prefix: net.reflector.route(prefix).local_pref for prefix in net.reflector.prefixes()} == {
        STATIC: 100, A: 135, B: 1})
    assert net.reflector.route(STATIC).med == 7
    net.expect(lambda: link.router.route(STATIC).communities == {"64500:7", "64500:7:7"})
    acme.config["static_routes"][0]["communities"] = ["64500:8"]
    net.apply()
    net.expect(lambda: STATIC not in net.reflector.prefixes() and link.router.route(STATIC).communities == {"64500:8"})


def test_an_aggregate_lasts_as_long_as_a_route_of_the_customers_own_inside_it(net: Backbone) -> None:
    acme, branch = net.add_customer("acme", aggregates=[WHOLE, "2001:db8::/32"]), net.add_customer("branch")
    acme.config["vpn"]["export_policy"] = "summary"
    acme.config["policies"].append({"name": "summary", "terms": [{"match": {"protocol": "aggregate"}}]})
    near = acme.add_router(65001, [Route(A), Route(B), Route("2001:db8:1::/48")])
    far = branch.add_router(65002, [Route("10.64.9.0/24")])
    net.start()

    def learned() -> set[str]:
        return set(far.router.prefixes()) & {A, B, WHOLE, "2001:db8::/32", "2001:db8:1::/48"}

    net.expect(lambda: learned() == {WHOLE, "2001:db8::/32"} and "10.64.9.0/24" in near.router.prefixes())
    assert tuple(far.router.route(WHOLE).as_path) == (ASN,)
    near.router.withdraw(A)
    net.expect(lambda: WHOLE in learned())
    near.router.withdraw(B)
    net.expect(lambda: learned() == {"2001:db8::/32"})
    assert "no longer route of its own" in net.site.perch(f"show routes acme {WHOLE} --json")
    near.router.announce(Route(A))
    net.expect(lambda: WHOLE in learned())
    acme.config["aggregates"] = []
    net.apply()
    net.expect(lambda: not learned())
