"""docs/guarantees.md: if gate and standby are lost, "the leader names another gate, and the sessions go on"."""

import time
from contextlib import closing

import pytest
from backbone import Backbone
from routers import Bird
from world import eventually

pytestmark = pytest.mark.long


@pytest.mark.parametrize("seats", [("gate", "standby"), ("gate",)], ids=["gate_and_standby", "control_gate"])
def test_a_session_with_bfd_at_3_x_300_ms_goes_on(world, seats):
    with closing(Backbone(world, Bird, io_nodes=4)) as backbone:
        site = backbone.site
        link = backbone.add_customer("acme").add_router(
            65001, session={"bfd": True, "bfd_ms": 300}, bfd={"interval_ms": 300})
        backbone.start()
        eventually(lambda: link.router.bfd_is_up() and site.customer("acme")["protected_as_site_allows"])
        time.sleep(3)
        before = site.customer("acme")
        site.kill(*(before[seat] for seat in seats), silently=True)
        time.sleep(5)
        print(site.perch("events --customer acme"))
        assert site.customer("acme")["resets"] == before["resets"]
        backbone.assert_no_reset()
