"""An acknowledged change survives the loss of a minority's disks."""

import re
import time

import pytest
from faulty_disks import (customers_of, data_dir, restart_leaders_until, start_three_controllers, status_of, stop)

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
        content[found.start()] ^= 1  # one copy is live, and any others lie in free pages
    database.write_bytes(content)
    site.start("controller-0")
    time.sleep(2)

    restart_leaders_until(site, lambda leader: leader == "controller-0")  # it is as good if it never leads
    time.sleep(3)
    print(site.perch("status", check=False), site.perch("backup site.backup"))
    sandboxes = sum(node.get("owners", 0) for node in site.json("nodes")["nodes"])
    assert (sorted(customers_of(site)), sandboxes) == (NAMES, 3), status_of(site)["verdict"]


def test_a_flipped_bit_on_one_disk_of_three_ends_no_customer(world):
    play(world, flips_a_bit=True)


def test_control_all_disks_are_sound(world):
    play(world, flips_a_bit=False)
