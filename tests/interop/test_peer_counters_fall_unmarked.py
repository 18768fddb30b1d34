"""A peer's counters may fall only when its `discontinuity_id` changes."""

from contextlib import closing

import pytest
from backbone import Backbone
from routers import Bird, Route
from world import eventually


@pytest.mark.parametrize("disabled", [pytest.param("10.0.1.2", id="control"), pytest.param("acme0", id="circuit")])
def test_counters_do_not_fall_under_one_discontinuity_id(world, disabled):
    with closing(Backbone(world, Bird)) as backbone:
        site, acme = backbone.site, backbone.add_customer("acme")
        link = acme.add_router(65001, [Route("172.16.1.0/24")])
        backbone.start()

        def reading():
            eventually(lambda: acme.peer(link)["session"]["end_of_rib_received"])
            peer = acme.peer(link)
            return peer["discontinuity_id"], peer["resets"], peer["counters"]["updates_received"]

        for _ in range(2):
            reading()
            site.perch("clear acme 10.0.1.2")
        before = reading()
        site.perch(f"disable acme {disabled}")
        eventually(lambda: not link.router.established())
        site.perch(f"enable acme {disabled}")
        after = reading()
        assert after[0] != before[0] or (after[1] >= before[1] and after[2] >= before[2]), (before, after)
