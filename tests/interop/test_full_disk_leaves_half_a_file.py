"""A command that met a full disk can be repeated once there is room. docs/patching.md: "Mend the cause, and add
`--resume`"."""

from contextlib import closing, contextmanager

import pytest
from perch_site import Site
from test_patching import Machines
from faulty_disks import SITE, attempt, store

cases = pytest.mark.parametrize("is_full", [True, False], ids=["full", "control_with_room"])


def mount(world):
    world.run("mkdir disk; mount -t tmpfs -o size=1M disk disk")


@contextmanager
def filled(world, is_full, free_bytes):
    if is_full:
        world.run(f"cat /dev/zero >disk/filler || truncate -s -{free_bytes} disk/filler")
    yield
    world.run("rm -f disk/filler")


@cases
def test_the_sites_folder_can_still_be_used(world, is_full):
    mount(world)
    world.run("perch init disk/ams --site ams --controller c0=198.18.0.1 --host h0=198.18.0.2 --io i0=198.18.0.3")
    with filled(world, is_full, 0):
        attempt(world, "perch add-node disk/ams --host h1=198.18.0.4")
    assert [attempt(world, "perch add-node disk/ams --host h2=198.18.0.5")[0],
            attempt(world, "perch replace-controller disk/ams c0 --unchecked")[0]] == [0, 0]


@cases
def test_a_backup_is_whole_or_absent(world, is_full):
    site = Site(world, hosts=2)
    store(site, {"site": SITE, "customers": [{"name": f"customer-{n}"} for n in range(60)]})
    mount(world)
    with filled(world, is_full, 4096):
        attempt(world, "perch --config site/admin.yaml backup disk/backup")
    if "backup" in world.run("ls disk"):
        assert attempt(world, "perch --config site/admin.yaml restore --replace disk/backup")[0] == 0


@cases
@pytest.mark.long
def test_a_patch_can_be_resumed(world, is_full):
    site = Site(world, hosts=12)  # so that the log outgrows a page
    store(site, {"site": SITE, "customers": [{"name": "acme"}]})
    mount(world)
    patch = f"perch --config site/admin.yaml patch --only host,io --log disk/log --run '{Machines.COMMAND}'"
    with closing(Machines(site)):
        with filled(world, is_full, 4096):
            status, _ = attempt(world, patch)
        assert status == 0 or attempt(world, f"{patch} --resume")[0] == 0
