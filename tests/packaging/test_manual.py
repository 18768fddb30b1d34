"""The manual as the package installs it: its links lead somewhere, and its guides need nothing but the package."""

import re
import shlex
import subprocess
from contextlib import closing
from functools import partial

import pytest
from guide import follow, steps
from world import World

NODES = {"controller-0": 1, "controller-1": 2, "controller-2": 3, "io-0": 11, "io-1": 12,
         "host-0": 31, "host-1": 32, "host-2": 33}

# The machines are network namespaces with one unpacked package between them, so these stand in for their
# administration. Each machine's folder is both its home and its /etc/perch.
STAND_INS = {
    "ssh": 'cd "$WORLD/$1"; net=/run/netns/$1; shift; nsenter --net=$net sh -ec "$(echo "$*" | sed s,/etc/perch,.,g)"',
    "sudo": '"$@"',
    "chown": "",
    "apt-get": 'for last; do :; done; [ "$1" = update ] || dpkg-deb --info "$last" >/dev/null',
    "systemctl": r'''for unit; do :; done
        [ "$unit" != etcd ] || exit 0
        if [ "$1" = restart ]; then kill "$(cat pid)"; flock running true; fi
        [ "$1 $unit" != "enable perchd@controller" ] || echo "data_dir: /run/data-${PWD##*/}" >>node.yaml
        start=$(sed -n "s,/etc/perch,$PWD,; s,%i,${unit#*@},; s,^ExecStart=,$INSTALLED,p" \
            "$INSTALLED/usr/lib/systemd/system/${unit%@*}@.service")
        flock --no-fork running $start </dev/null >>perchd.log 2>&1 &
        echo $! >pid''',
}

# What the page on the backbone has for one site, and what the other has in its place.
MIRROR = {"name: ams": "name: fra", "number: 1": "number: 2", "100.64.": "100.65.", "192.0.2.": "198.51.100.",
          "10.7.1.": "10.7.2.", "203.0.113.1": "203.0.113.2"}


@pytest.fixture
def installed(package, tmp_path):
    subprocess.run(["dpkg-deb", "--extract", package("deb"), tmp_path / "root"], check=True)
    return tmp_path / "root"


def test_no_link_is_dead(installed):
    links = [(page, target) for page in installed.rglob("*.md")
             for target in re.findall(r"]\((?!https?:)([^)#\s]+)", page.read_text())]
    assert len(links) > 100
    assert [f"{page.name}: {target}" for page, target in links if not (page.parent / target).exists()] == []


class Reader:
    """Types the pages' commands at a workstation, and at the machines around it."""

    def __init__(self, world, installed):
        self.world, self.installed = world, installed
        (world.folder / "bin").mkdir()
        for name, script in STAND_INS.items():
            (world.folder / "bin" / name).write_text(f"#!/bin/sh -e\n{script}\n")
            (world.folder / "bin" / name).chmod(0o755)
        world.run("ip address add 192.0.2.100/24 dev underlay")

    def steps(self, name):
        return steps((self.installed / f"usr/share/doc/perch/docs/{name}.md").read_text())

    def machine(self, address):
        machine = self.world.machine(address)
        machine.run(f"ip address add {address}/24 dev uplink")
        return machine

    def at_workstation(self, script, site="ams"):
        home = self.world.folder
        return self.world.run(f"""export HOME={home} WORLD={home} INSTALLED={self.installed}
            export PERCH_CONFIG={home}/{site}/admin.yaml PATH={home}/bin:{self.installed}/usr/bin:/usr/bin:/usr/sbin
            bash -ec {shlex.quote(script)}""")

    def at(self, machine, script, site="ams"):
        if script.startswith("perch "):
            return self.at_workstation(f"cd {machine.folder}\n{script}", site)  # so that files need no copying
        return machine.run(script)


def start_second_site(reader):
    nodes = {"controller-0": 1, "io-0": 11, "io-1": 12, "host-0": 31}
    options = " ".join(f"--{name[:-2]} {name}=198.51.100.{last}" for name, last in nodes.items())
    reader.at_workstation(f"perch init fra --site fra {options}; echo data_dir: /run/fra >>fra/controller-0/node.yaml")
    for name, last in nodes.items():
        reader.world.run(f"ip address add 198.51.100.{last}/24 dev underlay")
        reader.world.start(name, f"{reader.installed}/usr/bin/perchd {name[:-2]} --config fra/{name}/node.yaml")
    reader.at_workstation('until [ "$(perch nodes | grep -cw up)" = 4 ]; do sleep 0.2; done', "fra")


def mirrored(text):
    swaps = MIRROR | {theirs: ours for ours, theirs in MIRROR.items()}
    return re.sub("|".join(map(re.escape, swaps)), lambda match: swaps[match[0]], text)


@pytest.mark.alone  # each of its I/O nodes may hold a core for a second as it starts; see tests/conftest.py
def test_a_reader_installs_a_site_attaches_a_customer_and_connects_the_backbone(installed, tmp_path):
    with closing(World(tmp_path)) as world:
        reader = Reader(world, installed)
        for last in NODES.values():
            reader.machine(f"192.0.2.{last}")
        for step in reader.steps("installing"):
            follow(reader.at_workstation, *step)

        router = reader.machine("192.0.2.20")
        for step in reader.steps("attaching-a-router")[1:]:  # the first is for a site that has no config yet
            follow(partial(reader.at, router), *step)

        start_second_site(reader)
        ams, fra = reader.machine("192.0.2.40"), reader.machine("198.51.100.40")
        ams.run("ip address add 203.0.113.1/24 dev uplink")
        fra.run("ip address add 203.0.113.2/24 dev uplink")
        for step in reader.steps("backbone") + reader.steps("direct-peering"):
            follow(partial(reader.at, ams), *step)
            follow(partial(reader.at, fra, site="fra"), *map(mirrored, step))
