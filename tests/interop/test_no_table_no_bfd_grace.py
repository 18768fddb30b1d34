"""RC11 with `forwarding: host`: owner, standby and the leader fall silent, and a majority is left."""

import json
import time
from contextlib import closing

import pytest
from backbone import Backbone
from routers import Bird
from world import eventually

pytestmark = pytest.mark.long


@pytest.mark.parametrize("forwarding", ["host", "gate"], ids=["host", "control"])
def test_the_session_goes_on(world, forwarding):
    with closing(Backbone(world, Bird, hosts=3, io_nodes=3, controllers=3)) as backbone:
        site = backbone.site
        backbone.site_config["forwarding"] = forwarding
        office = backbone.add_customer("acme").add_router(
            65001, session={"bfd": True, "bfd_ms": 300}, bfd={"interval_ms": 300})
        backbone.start()
        eventually(lambda: office.router.bfd_is_up() and site.customer("acme")["protected"])
        time.sleep(3)
        leader, row = json.loads(site.perch("status --json", check=False))["leader"], site.customer("acme")
        connections = office.router.connections()
        site.kill(leader, row["owner"], row["standby"], silently=True)
        time.sleep(7)
        assert office.router.connections() == connections
