"""A route that is longer than its ROA allows is let off only because it is a blackhole. So it must be one."""

import time
from contextlib import closing

import pytest
from backbone import Backbone
from routers import Bird, Route
from stayrtr import StayRtr
from world import eventually

SIGNED, FORGED, MARKER = "203.0.112.0/23", "203.0.113.0/24", "192.0.2.0/24"
OWNER, FORGER = 64501, 64502
BLACKHOLE = frozenset({"65535:666"})


def forge(world, communities, import_policy):
    with closing(Backbone(world, Bird)) as net:
        site, cache, acme = net.site, StayRtr(world), net.add_customer("acme")
        cache.publish({SIGNED: OWNER})
        cache.start()
        net.site_config["rpki_caches"] = [cache.config]
        acme.config["policies"].append({"name": "scrub", "terms": [{"set": {"remove_communities": ["*:*"]}}]})
        acme.add_router(OWNER, [Route(SIGNED)], origin_validation="reject_invalid")
        forger = acme.add_router(FORGER, [Route(FORGED, (OWNER,), communities), Route(MARKER)],
                                 origin_validation="reject_invalid", blackhole=True, import_policy=import_policy)
        witness = acme.add_router(64503)
        net.start()
        eventually(lambda: witness.router.prefixes() >= {SIGNED, MARKER})
        time.sleep(2)
        print(site.perch("show routes acme"))
        trace = site.json(f"trace acme {witness.theirs['ipv4']} 203.0.113.1")
        print(trace)
        is_passed_on = FORGED in witness.router.prefixes()
        draws_traffic = trace["verdict"] == "forwarded" and trace["sent"][0]["circuit"] == forger.router.machine.name
        assert not is_passed_on and not draws_traffic, f"{FORGED} is invalid by the ROA for {SIGNED}"


def test_an_invalid_route_whose_blackhole_community_is_scrubbed_stays_out(world):
    forge(world, BLACKHOLE, "scrub")


@pytest.mark.parametrize("communities, policy", [(frozenset(), "scrub"), (BLACKHOLE, "all")],
                         ids=["untagged", "unscrubbed"])
def test_control_an_invalid_route_stays_out(world, communities, policy):
    forge(world, communities, policy)
