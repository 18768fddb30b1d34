"""`bfd` is taken off a neighbour whose router keeps it configured, and would take its end for a failure."""

from contextlib import closing

import pytest
from backbone import Backbone
from routers import Bird, Frr
from world import eventually

pytestmark = pytest.mark.long


@pytest.mark.parametrize("daemon", [Bird, Frr])
def test_taking_bfd_off_a_neighbour_resets_nothing(world, daemon):
    with closing(Backbone(world, Bird, hold_s=30)) as net:
        acme = net.add_customer("acme")
        link = acme.add_router(65001, daemon=daemon, bfd=True, session={"bfd": True})
        net.start()
        eventually(lambda: link.router.bfd_is_up() and acme.peer(link)["bfd"]["interval_ms"] < 1000)
        before = acme.peer(link)["resets"]
        link.neighbour["bfd"] = False
        net.apply()
        eventually(lambda: acme.peer(link).get("bfd", {}).get("interval_ms", 1000) == 1000)  # idle, or gone
        acme.config["static_routes"] = [{"prefix": "20.0.0.0/24"}]
        net.apply()
        eventually(lambda: "20.0.0.0/24" in link.router.prefixes())
        assert acme.peer(link)["resets"] == before, "the session was reset"
        assert link.router.bfd_is_up()
