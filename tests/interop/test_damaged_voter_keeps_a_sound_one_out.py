"""A controller with an empty disk rejoins by itself, if the others have a quorum."""

import re
import time

import pytest
from faulty_disks import customers_of, data_dir, start_three_controllers, stop, wait_for_voters

pytestmark = pytest.mark.long

NAMES = ["bakery", "clinic", "dairy"]


def play(world, flips_a_bit):
    site = start_three_controllers(world, *NAMES)
    time.sleep(2)
    stop(site, "controller-0")
    database = data_dir(site, "controller-0") / "etcd/member/snap/db"
    content = bytearray(database.read_bytes())
    key = max(re.findall(rb"perch/state/customer/[0-9]+", content))
    for found in re.finditer(re.escape(key), bytes(content)) if flips_a_bit else []:
        content[content.index(b"dairy", found.end())] ^= 1  # within the record, which has a checksum
    database.write_bytes(content)
    site.start("controller-0")
    time.sleep(5)
    wait_for_voters(site)
    print(site.perch("status"))

    stop(site, "controller-2")
    world.run("rm -r /run/controller-2")
    site.start("controller-2")
    time.sleep(2)
    try:
        wait_for_voters(site, 40)
    finally:
        log = site.processes["controller-2"].log.read_text()
        print(site.perch("status", check=False), log.count("etcd_data_differs"), "joins were given up")
    assert sorted(customers_of(site)) == NAMES


def test_an_empty_controller_joins_though_another_has_a_damaged_record(world):
    play(world, flips_a_bit=True)


def test_control_no_record_is_damaged(world):
    play(world, flips_a_bit=False)
