"""With both hosts lost, a term for another prefix is added to a policy. In a chain, that ends all the router's last
routes."""

import json
import time
from contextlib import closing

import pytest
from backbone import Backbone, sharing_targets
from routers import Bird, Route
from world import eventually

pytestmark = pytest.mark.long


@pytest.mark.known_bug("QC4", "after the change")
@pytest.mark.parametrize("form", ["chain", "control_one_policy"])
def test_last_routes_go_on_forwarding(world, form):
    with closing(Backbone(world, Bird, hosts=2)) as backbone:
        site, acme = backbone.site, backbone.add_customer("acme")
        martians, rest = [{"match": {"prefixes": ["127.0.0.0/8 le 32"]}, "action": "reject"}], [{"action": "accept"}]
        office = {"name": "office", "terms": rest if form == "chain" else martians + rest}
        acme.config["policies"] += [{"name": "martians", "terms": martians}, office]
        near = acme.add_router(65001)
        far = acme.add_router(65002, [Route("203.0.113.0/24")],
                              import_policy=["martians", "office"] if form == "chain" else "office")
        far.router.machine.run("ip address add 203.0.113.1/32 dev lo")
        backbone.start()
        eventually(lambda: near.reaches("203.0.113.1") and site.customer("acme")["protected"])
        site.kill(*site.names("host"))
        time.sleep(1)
        assert near.reaches("203.0.113.1"), "before the change"
        office["terms"].insert(-1, {"match": {"prefixes": ["10.60.0.0/16"]}, "action": "reject"})
        site.perch("apply -f -", stdin=json.dumps({"customers": [sharing_targets(acme.config)]}))
        time.sleep(1)
        assert near.reaches("203.0.113.1"), "after the change"
