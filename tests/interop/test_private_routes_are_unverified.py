"""A customer with Internet access rejects `unverified`, as docs/origin-validation.md advises. Every host has the
data."""

import time
from contextlib import closing

from backbone import Backbone
from routers import Bird, Route
from stayrtr import StayRtr
from world import eventually

TARGETS = {"table": "64500:901", "defaults": "64500:902", "customers": "64500:903"}
PUBLIC, PRIVATE = "203.0.113.0/24", "10.7.0.0/16"


def routes_at_the_other_office(world, **neighbour):
    with closing(Backbone(world, Bird, hosts=4)) as net:
        site, cache = net.site, StayRtr(world)
        cache.publish({PUBLIC: 64501})
        cache.start()
        net.site_config = {"reflectors": [], "borders": {"internet_targets": TARGETS}, "rpki_caches": [cache.config]}
        acme = net.add_customer("acme", vpn={}, internet="default", public_prefixes=[PUBLIC])
        acme.config["policies"].append(
            {"name": "careful", "terms": [{"match": {"rpki": "unverified"}, "action": "reject"}, {"action": "accept"}]})
        acme.add_router(64501, [Route(PUBLIC), Route(PRIVATE)], import_policy="careful", **neighbour)
        other = acme.add_router(64502)
        net.apply()
        for link in net.links:
            link.router.serve(link.neighbour["asn"], [link.session], link.theirs, link.routes)
        eventually(lambda: PUBLIC in other.router.prefixes())
        time.sleep(5)
        print(site.perch("show routes acme"), site.perch("status", check=False))
        return other.router.prefixes()


def test_a_private_route_is_not_unverified_while_the_host_has_data(world):
    assert PRIVATE in routes_at_the_other_office(world)


def test_control_it_is_accepted_if_the_default_mode_is_written_out(world):
    assert PRIVATE in routes_at_the_other_office(world, origin_validation="reject_invalid")
