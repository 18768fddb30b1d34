"""docs/releases.md: the step for large borders restarts each once, and disturbs no customer's router or packet."""

import json
import os
import re
import shutil
import signal
import subprocess
from contextlib import closing

import pytest
from borders import BORDERS
from earlier_builds import RELEASE_0_2, programs_of
from large_tables import harm_beside_a_large_backbone, wait_until_protected
from test_upgrade_stalls_a_borders_hosts import FULL_SITE, RDS
from world import BIN, eventually

pytestmark = [pytest.mark.long, pytest.mark.alone]


def take_the_step(site, restart):
    """`restart(name)` ends a node, and starts this build in its place."""
    def upgrade(name):
        def is_back():
            return {each["name"]: each for each in site.json("nodes")["nodes"] if each["state"] == "up"}[name]

        before = is_back()["build"]
        restart(name)
        eventually(lambda: is_back()["build"] != before)

    def is_settled():
        listing = site.json("get customers")
        assert all(each["protected_as_site_allows"] for each in listing["customers"])
        assert all(each["state"] == "serving" and "move" not in each for each in listing["borders"])

    def has_at_most_a_lone_border(host):
        listing = site.json("get customers")
        left = [each for each in listing["customers"] + listing["borders"]
                if host in (each["owner"], each.get("shadow"))]
        assert len(left) <= 1 and all(each in listing["borders"] and not each.get("shadow") for each in left)

    upgrade("controller-0")
    for host in (f"host-{number}" for number in range(4)):
        eventually(is_settled, 120)
        print(site.perch(f"drain {host} --unprotected 2>&1 | tail -n 4", check=False))
        eventually(lambda: has_at_most_a_lone_border(host))
        upgrade(host)
        site.perch(f"undrain {host}")
    wait_until_protected(site, 120)


def test_beside_a_large_backbone(world):
    def act(site, reflector):
        site.perchd, heard = "perchd", len(reflector.heard)
        take_the_step(site, lambda name: (site.kill(name), site.start(name)))
        # After any restart, border B opens its session once more, to offer its full restart time.
        eventually(lambda: reflector.endings == [BORDERS[f"border:{letter}"] for letter in "abb"])
        assert not any(withdrawn for *_, withdrawn in reflector.heard[heard:])

    harm = harm_beside_a_large_backbone(world, RDS, RDS, True, act, perchd=f"{programs_of(RELEASE_0_2)}/perchd")
    # Those sessions are the eight sandboxes' own, to each border.
    assert harm == {"borders restarted empty": 2, "sessions of customers lost": 2 * 8}


class Lab:
    """`perch-lab up`, whose nodes run 0.2.0 until they are first ended."""

    def __init__(self, folder):
        self.folder = folder
        (folder / "perchd").write_text(f"""#!/bin/sh
            setpriv --pdeathsig KILL {programs_of(RELEASE_0_2)}/perchd "$@" &
            echo $! >{folder}/$(basename "$3" .yaml).pid
            wait
            exec {BIN}/perchd "$@"
            """)
        (folder / "perchd").chmod(0o755)
        (folder / "perch").symlink_to(BIN / "perch")
        (folder / "scenario.yaml").write_text(FULL_SITE)
        with open(folder / "output", "w") as output:
            self.process = subprocess.Popen(
                [shutil.copy(BIN / "perch-lab", folder), "up", "scenario.yaml", "--report", "report.json", "--logs",
                 "logs", "--no-pin"], cwd=folder, stdout=output)

    def context(self):
        found = re.search(r"PERCH_CONFIG=(\S+)", (self.folder / "output").read_text())
        assert found
        return found[1]

    def perch(self, arguments, check=True):
        done = subprocess.run(f"{BIN}/perch --config {self.context()} {arguments}", shell=True, text=True,
                              stdout=subprocess.PIPE, timeout=180)
        assert done.returncode == 0 or not check, done.stdout
        return done.stdout

    def json(self, arguments):
        return json.loads(self.perch(f"{arguments} --json"))

    def restart(self, name):
        os.kill(int((self.folder / f"{name}.pid").read_text()), signal.SIGTERM)

    def close(self):
        self.process.terminate()
        self.process.wait()


@pytest.mark.known_bug("LD6", r"\{'moves_failed': \d+\} ==")
def test_in_a_site_of_2500_customers(tmp_path):
    with closing(Lab(tmp_path)) as lab:
        eventually(lab.context, 180)
        take_the_step(lab, lab.restart)
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["moves"] > 0
    assert report["session_resets"] == 2 * 2500 + 3  # all are the borders': with each sandbox, and with the reflector
    harms = ["packets_lost", "moves_failed", "backbone_withdrawals", "customer_updates", "wrong_routes"]
    assert {harm: report[harm] for harm in harms if report[harm]} == {}
