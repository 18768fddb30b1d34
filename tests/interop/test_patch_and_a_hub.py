"""docs/patching.md: "A router that falls silent ... is not excused". docs/config.md allows 1,024 neighbours."""

from contextlib import closing

from backbone import Backbone
from night_shift import fall_silent, held_patch, wait_until_protected
from routers import Bird
from test_patching import Machines


def patch_while_a_router_falls_silent(world, other_neighbours):
    """The others are on a circuit with a lower VNI, so they are listed first."""
    backbone = Backbone(world, Bird, hold_s=3)
    hub, site = backbone.add_customer("hub"), backbone.site
    link = hub.add_router(65001)
    hub.config["circuits"].append(
        {"name": "lan", "vni": 500, "switches": [link.router.machine.address], "addresses": ["10.8.0.1/16"]})
    hub.config["neighbours"] += [{"address": f"10.8.{1 + n // 200}.{1 + n % 200}", "asn": 65100, "passive": True}
                                 for n in range(other_neighbours)]
    backbone.start()
    wait_until_protected(site)
    with closing(Machines(site)), held_patch(site) as patch:
        fall_silent(hub, link)
    return patch


def test_a_silent_router_of_a_customer_with_521_neighbours_stops_the_patch(world):
    patch = patch_while_a_router_falls_silent(world, 520)
    assert patch.status == 1 and "reset" in patch.output, patch.output


def test_control_with_21_neighbours(world):
    patch = patch_while_a_router_falls_silent(world, 20)
    assert patch.status == 1 and "reset" in patch.output, patch.output
