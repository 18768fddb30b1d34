"""A host's drain must give no other host more packets than its capacity_pps."""

import re
import sys
import time
from contextlib import ExitStack, closing, contextmanager

import pytest
from borders import BehindBorders
from hosts import Host
from world import eventually

pytestmark = pytest.mark.long

# At `rate` packets a second, in runs that the uplink splits, for at most a minute.
SENDER = """
import socket, sys, time
to, rate, run = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
out = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
out.setsockopt(socket.SOL_UDP, 103, 22)
due = began = time.monotonic()
while (now := time.monotonic()) < began + 60:
    if now < due:
        time.sleep(due - now)
    out.sendto(bytes(22 * run), (to, 9))
    due = max(due, now - 0.02) + run / rate
"""


def send(host, to, rate, run):
    (host.machine.folder / "send.py").write_text(SENDER)
    return host.machine.start("send", f"{sys.executable} send.py {to.address['ipv4']} {rate} {run}")


def received(host):
    return int(re.search(rf"{host.device}: *\d+ +(\d+)", host.run("cat /proc/net/dev"))[1]), time.monotonic()


def rates(hosts, seconds):
    before = [received(host) for host in hosts]
    time.sleep(seconds)
    return [round((n - m) / (t - s)) for (m, s), (n, t) in zip(before, [received(host) for host in hosts])]


@contextmanager
def loaded_site(world, loads, capacity, forwarding="gate", **config):
    """Customer i has host-i, and sends loads[i] packets a second."""
    with closing(BehindBorders(world, io_apart=True, node_settings=f"capacity_pps: {capacity}")) as backbone:
        site = backbone.site
        backbone.site_config["forwarding"] = forwarding
        customers = [backbone.add_customer(name, vpn={}, **config) for name, _ in zip(("acme", "bolt", "cog"), loads)]
        for i, each in enumerate(customers):
            each.config["preferred_host"] = f"host-{i}"
        pairs = [(Host(backbone, each, 1), Host(backbone, each, 2)) for each in customers]
        backbone.start()
        backbone.wait_until_well()
        for i, each in enumerate(customers):
            for part, node in (("gate", f"io-{i % 2}"), ("owner", f"host-{i}")):
                if site.customer(each.name)[part] != node:
                    eventually(lambda: site.move(each.name, part))
        backbone.wait_until_well()
        with ExitStack() as sockets:
            for (west, east), load in zip(pairs, loads):
                eventually(lambda: west.reaches(east.address["ipv4"]))
                sockets.enter_context(east.udp("ipv4", port=9))
                send(west, east, load, 8)
            print(rates([east for _, east in pairs], 6), site.perch("nodes"), sep="\n")
            yield site


@pytest.mark.parametrize("load", [30_000, 15_000], ids=["too_much", "control"])
def test_a_hosts_drain_keeps_within_capacity(world, load):
    with loaded_site(world, [load] * 3, 40_000, forwarding="host") as site:
        for words in ["move acme --to host-1"] * (load > 20_000) + ["drain host-0 --dry-run", "drain host-0"]:
            print(words, site.perch(f"{words} 2>&1; echo exit $?", check=False), sep="\n")
        time.sleep(4)
        print(site.perch("nodes"))
        assert (site.customer("acme")["owner"] == "host-0") == (2 * load > 40_000)
