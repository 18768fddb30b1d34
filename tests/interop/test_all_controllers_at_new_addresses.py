"""docs/recovery.md: after a recovery, "Running customers are not interrupted", and "No other node needs a restart"."""

from contextlib import closing

import pytest
from backbone import Backbone
from faulty_disks import wait_for_voters
from routers import Bird
from world import eventually


def recover(world, backbone, kept_addresses):
    site = backbone.site
    controllers = site.names("controller")
    wait_for_voters(site)
    site.perch("backup backup")
    site.kill(*controllers)
    for number, name in enumerate(controllers):
        if number >= kept_addresses:
            site.addresses[name] = world.new_local_address()
        # Every node reads its files from this folder, so all have their new node.yaml at once.
        said = site.perch(f"replace-controller site {name}={site.addresses[name]} --unchecked")
        world.run(f"rm -rf /run/{name}")
    for name in controllers:
        site.start(name)
    wait_for_voters(site)
    print(said, site.perch("--site test restore backup"))


@pytest.mark.parametrize("kept_addresses", [0, 1], ids=["all_new", "control_one_is_kept"])
def test_the_running_nodes_find_the_new_controllers(world, kept_addresses):
    world.new_local_address()
    with closing(Backbone(world, Bird, hold_s=30, controllers=3)) as backbone:
        backbone.add_customer("acme").add_router(65001)
        backbone.start()
        recover(world, backbone, kept_addresses)
        site = backbone.site

        def check():
            assert site.customer("acme")["state"] == "serving", site.perch("status", check=False)

        eventually(check, 30)
