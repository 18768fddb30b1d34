"""BIRD and FRR take AdminDown for a failure, so they must not hear it while their BGP session is up."""

import pytest
from backbone import Backbone
from routers import Bird, Frr
from world import eventually

pytestmark = pytest.mark.long


@pytest.mark.parametrize("daemon", [Bird, Frr])
def test_taking_bfd_off_a_neighbour_resets_nothing(world, daemon):
    backbone = Backbone(world, Bird, hold_s=30)
    acme = backbone.add_customer("acme")
    link = acme.add_router(65001, daemon=daemon, bfd={"multiplier": 20}, session={"bfd": True})
    backbone.start()
    eventually(lambda: link.router.bfd_is_up() and acme.peer(link)["bfd"]["interval_ms"] < 1000)
    resets = acme.peer(link)["resets"]

    del link.neighbour["bfd"]
    backbone.apply()
    eventually(lambda: acme.peer(link).get("bfd", {}).get("interval_ms", 1000) == 1000)
    assert link.router.bfd_is_up()
    assert acme.peer(link)["resets"] == resets
