"""`perchd export` writes a backup with every customer, or says that the disk is damaged."""

import json
import re
import time

from etcd_sites import Site, export, kill, start

NAMES = ["bakery", "clinic", "dairy"]


def play(tmp_path, flips_a_bit):
    with Site(1, tmp_path) as site:
        start(*site)
        site.add_customers(*NAMES)
        time.sleep(2)  # etcd moves them from its log to its database
        kill(*site)

        database = site[0].data / "etcd/member/snap/db"
        content = bytearray(database.read_bytes())
        key = max(re.findall(rb"perch/state/customers?/[0-9a-f]+", content))
        for found in re.finditer(re.escape(key), bytes(content)) if flips_a_bit else []:
            content[found.start()] ^= 1  # one copy is live, and any others lie in free pages
        database.write_bytes(content)

        result = export(site[0].data, tmp_path / "backup")
        if result.returncode == 0 or not flips_a_bit:
            backup = json.loads((tmp_path / "backup").read_text())
            assert sorted(customer["name"]
                          for customer in backup["customers"]) == NAMES, f"it said only: {result.stderr!r}"


def test_one_flipped_bit_in_a_key_drops_no_customer_in_silence(tmp_path):
    play(tmp_path, flips_a_bit=True)


def test_control_the_disk_is_sound(tmp_path):
    play(tmp_path, flips_a_bit=False)
