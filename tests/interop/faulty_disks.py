"""Disks of a test's own, which can be filled or lose their power, and sites whose disks get damaged."""

import json
import os
import signal
import sys
import time
from pathlib import Path

from perch_site import Site
from world import eventually

SITE = {"name": "test", "number": 1, "asn": 64500,
        "core": {"vni": 100, "switches": ["198.18.0.200"], "subnet": "100.64.0.0/16",
                 "sandbox_addresses": "100.64.128.0/17"}}
# FS_IOC_SHUTDOWN without a flush of the journal, by which xfstests stands in for a loss of power.
SHUT_DOWN = "import fcntl, os, sys; fcntl.ioctl(os.open(sys.argv[1], 0), 0x8004587D, bytes([2, 0, 0, 0]))"


class Disk:
    """ext4 with its defaults, mounted only in the world. It goes when the world does."""

    def __init__(self, world, name, megabytes=16):
        self.world, self.name = world, name
        world.run(f"mkdir -p {name}; truncate -s {megabytes}M {name}.img; mkfs.ext4 -q -b 4096 {name}.img")
        self.mount()

    def mount(self):
        self.world.run(f"mount -o loop {self.name}.img {self.name}")

    def lose_power(self):
        self.world.run(f"{sys.executable} -Sc '{SHUT_DOWN}' {self.name}")

    def boot(self):
        eventually(lambda: self.world.run(f"umount {self.name}"), 20)
        self.mount()


def attempt(world, command, stdin=""):
    """Returns the exit status and all that was printed."""
    *lines, status = world.run(f"{command} 2>&1 && echo 0 || echo $?", stdin=stdin).splitlines()
    print(f"$ {command}: {status}", *lines, sep="\n")
    return int(status), "\n".join(lines)


def wait_for_voters(site, within_s=40):
    def check():
        nodes = site.json("nodes")["nodes"]
        return all(node["voting"] for node in nodes if node["role"] == "controller")

    eventually(check, within_s)


def customers_of(site):
    return {each["name"] for each in site.json("get customers")["customers"]}


def store(site, document):
    site.perch("apply -f -", stdin=json.dumps(document))


def stop(site, name):
    """As systemd would."""
    process = site.processes.pop(name)
    os.kill(process.pid(), signal.SIGTERM)
    process.wait()


def start_three_controllers(world, *customers):
    world.new_local_address()  # the source of etcd's connections, which must not be a node's
    site = Site(world, hosts=2, controllers=3)
    wait_for_voters(site)
    store(site, {"site": SITE, "customers": [{"name": name} for name in customers]})
    return site


def data_dir(site, name):
    """As seen from outside the world."""
    return Path(f"/proc/{site.processes['host-0'].pid()}/root/run/{name}")


def status_of(site):
    return json.loads(site.perch("status --json", check=False))


def restart_leaders_until(site, is_wanted):
    for _ in range(30):
        wait_for_voters(site)
        leader = status_of(site)["leader"]
        if is_wanted(leader):
            return
        stop(site, leader)
        eventually(lambda: site.json("nodes"))
        site.start(leader)
        time.sleep(1.5)
