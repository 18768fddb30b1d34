"""`bfd` is taken off a neighbour whose router is a BIRD, which keeps it configured."""

from contextlib import closing

import pytest
from backbone import Backbone
from routers import Bird
from world import eventually

pytestmark = pytest.mark.long


def test_taking_bfd_off_a_neighbour_resets_nothing(world):
    with closing(Backbone(world, Bird, hold_s=30)) as net:
        acme = net.add_customer("acme")
        link = acme.add_router(65001, bfd=True, session={"bfd": True})
        net.start()
        eventually(link.router.bfd_is_up)
        before = acme.peer(link)["resets"]
        link.neighbour["bfd"] = False
        net.apply()
        eventually(lambda: not link.router.bfd_is_up())
        acme.config["static_routes"] = [{"prefix": "20.0.0.0/24"}]
        net.apply()
        eventually(lambda: "20.0.0.0/24" in link.router.prefixes())
        assert acme.peer(link)["resets"] == before, "the session was reset"
