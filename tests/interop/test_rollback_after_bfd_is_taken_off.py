"""A site goes back to the build in PERCH_UPGRADE_FROM, after `bfd` was taken off a neighbour."""

import os
from contextlib import closing

import pytest
from routers import Route
from upgrade import BehindBorders, Machines, Upgrade
from world import BIN, eventually

EARLIER = os.environ.get("PERCH_UPGRADE_FROM")
pytestmark = [pytest.mark.long, pytest.mark.skipif(not EARLIER, reason="needs PERCH_UPGRADE_FROM")]


def there_and_back(world, takes_bfd_off):
    with closing(BehindBorders(world, perchd=EARLIER, hold_s=30)) as net:
        near = net.add_customer("near")
        link = near.add_router(65001, [Route("20.0.0.0/24")], bfd={"interval_ms": 500, "multiplier": 8},
                               session={"bfd": True, "bfd_ms": 800})
        net.start()
        net.wait_until_well()
        eventually(link.router.bfd_is_up)
        with closing(Machines(net.site)):
            Upgrade(net, "host").to(BIN / "perchd")
            if takes_bfd_off:
                link.neighbour["bfd"] = False
                net.apply()
                eventually(lambda: near.peer(link).get("bfd", {}).get("interval_ms", 1000) == 1000)
            Upgrade(net, "host").to(EARLIER)
        assert near.peer(link)["resets"] == 0


def test_going_back_resets_nothing(world):
    there_and_back(world, takes_bfd_off=True)


def test_control_bfd_stays_on(world):
    there_and_back(world, takes_bfd_off=False)
