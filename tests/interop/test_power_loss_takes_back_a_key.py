"""docs/security.md: `perch revoke` revokes "every certificate that it has had"."""

import time

import pytest
import yaml
from perch_site import Site
from faulty_disks import Disk, stop
from world import REAL_ROOT, eventually

pytestmark = [pytest.mark.long, pytest.mark.skipif(not REAL_ROOT, reason="a loop device needs root")]
cases = pytest.mark.parametrize("is_flushed", [False, True], ids=["soon_after", "control_after_a_sync"])


def start(world):
    """The site's folder is on the workstation's disk, and each node has a copy of its own part."""
    site = Site(world, hosts=2, io_nodes=1)
    disk = Disk(world, "workstation")
    world.run("cp -r site workstation/ams; sync -f workstation")
    return site, disk


def cut_power(disk, is_flushed):
    time.sleep(1)
    if is_flushed:
        disk.world.run("sync -f workstation")
    disk.lose_power()
    disk.boot()


def is_up(site, name):
    return any(node["name"] == name and node["state"] == "up" for node in site.json("nodes")["nodes"])


@cases
def test_a_renewed_certificate_can_be_revoked(world, is_flushed):
    site, disk = start(world)
    world.run("perch renew workstation/ams host-0; cp workstation/ams/host-0/node.pem site/host-0")
    cut_power(disk, is_flushed)
    stop(site, "host-0")
    site.start("host-0")
    eventually(lambda: is_up(site, "host-0"))

    print(world.run("perch revoke workstation/ams host-0"))
    for name in site.addresses:
        world.run(f"cp workstation/ams/revoked.pem site/{name}")
    time.sleep(5)
    assert "event=revocations count=" in site.processes["controller-0"].log.read_text()
    assert not is_up(site, "host-0")


@cases
def test_the_admin_shows_a_revoked_controller_no_token(world, is_flushed):
    _, disk = start(world)
    assert "admin.yaml, which has it" in world.run("perch revoke workstation/ams controller-0")
    cut_power(disk, is_flushed)
    print(list(yaml.safe_load(world.run("cat workstation/ams/admin.yaml"))["sites"][0]))
    assert "admin" not in world.run("perch --config workstation/ams/admin.yaml whoami", check=False)
