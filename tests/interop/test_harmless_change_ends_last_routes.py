"""With both hosts lost, a change that forbids none of a router's last routes leaves them at the gate."""

import json
import time
from contextlib import closing

import pytest
from backbone import Backbone, sharing_targets
from routers import Bird, Route
from world import eventually

pytestmark = pytest.mark.long


@pytest.mark.parametrize("key", ["import_policy", "control_description"])
def test_last_routes_go_on_forwarding(world, key):
    with closing(Backbone(world, Bird, hosts=2)) as backbone:
        site, acme = backbone.site, backbone.add_customer("acme")
        near, far = acme.add_router(65001), acme.add_router(65002, [Route("203.0.113.0/24")])
        far.router.machine.run("ip link set lo up; ip address add 203.0.113.1/32 dev lo")
        backbone.start()
        eventually(lambda: near.reaches("203.0.113.1") and site.customer("acme")["protected"])
        site.kill(*site.names("host"))
        time.sleep(1)
        assert near.reaches("203.0.113.1"), "before the change"
        if key == "import_policy":
            acme.config["policies"][0]["terms"].insert(0, {"match": {"prefixes": ["10.60.0.0/16"]}, "action": "reject"})
        else:
            acme.config["description"] = "new"
        site.perch("apply -f -", stdin=json.dumps({"customers": [sharing_targets(acme.config)]}))
        time.sleep(1)
        assert near.reaches("203.0.113.1"), "after the change"
