"""docs/perchd.md: a controller whose disk is "empty, unreadable or old" joins when the others have a quorum."""

import time

import pytest
from faulty_disks import data_dir, start_three_controllers, stop, wait_for_voters

pytestmark = pytest.mark.long


def play(world, files):
    site = start_three_controllers(world, "acme")
    stop(site, "controller-1")
    for file in data_dir(site, "controller-1").glob(files):
        if file.is_file():
            with file.open("r+b") as content:
                content.write(b"\xff" * min(file.stat().st_size, 8192))
    site.start("controller-1")
    time.sleep(3)
    assert not site.crashed(), site.processes["controller-1"].log.read_text().splitlines()[-1]
    wait_for_voters(site)
    assert (data_dir(site, "controller-1") / "set-aside-1").exists()


def test_a_controller_rejoins_if_all_its_files_are_damaged(world):
    play(world, "**/*")


def test_control_only_etcds_files_are_damaged(world):
    play(world, "etcd/**/*")
