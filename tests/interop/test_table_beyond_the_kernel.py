"""A customer's table outgrows `fast_path_mb`, so that its gate's one thread forwards for it."""

import random
import time
from contextlib import closing
from ipaddress import IPv4Address

import pytest
from border_network import Network
from recoveries import Stream, add_router, wait_until_protected
from scripted_router import plain_update
from test_patching import stop
from world import REAL_ROOT, eventually

pytestmark = [pytest.mark.long, pytest.mark.skipif(not REAL_ROOT, reason="kernel programs need root")]

ROUTES = 150_000


def restart_io_nodes(site, fast_path_mb):
    for node in site.names("io"):
        site.world.run(f"sed -i 's/^fast_path_mb: .*/fast_path_mb: {fast_path_mb}/' site/{node}/node.yaml")
        stop(site, node)
        site.start(node)
        wait_until_protected(site)
        eventually(lambda: "standby" in site.customer("acme"))


def start_with_little_room(net):
    """Returns the router that is to fill it, and a stream to that."""
    west = net.add("acme", "10.1.0.0/24")
    east = add_router(net, west, "10.2.0.0/24")
    net.apply()
    net.wait_until_healthy()
    restart_io_nodes(net.site, 8)
    net.wait_until_healthy()
    return east, Stream(west.router.machine, "10.1.0.1", east.router.machine, "10.2.0.1")


def announce_until(link, has_enough=lambda: False):
    scattered = [f"{IPv4Address(each)}/32" for each in random.Random(1).sample(range(20 << 24, 99 << 24), ROUTES)]
    for at in range(0, ROUTES, 700):
        if has_enough():
            return
        link.router.offer(scattered[at], plain_update(scattered[at:at + 700], [65100], link.theirs))


@pytest.mark.parametrize("after_s", [0, 5], ids=["at_once", "control"])
def test_last_routes_outlive_both_hosts_as_the_table_changes_its_place(world, after_s):
    with closing(Network(world, io_apart=True)) as net:
        east, stream = start_with_little_room(net)
        placed = net.site.customer("acme")
        log, deadline = net.site.processes[placed["gate"]].log, time.monotonic() + 60

        def has_begun():
            return "table_reloaded" in log.read_text()

        with stream:
            announce_until(east, has_begun)
            while not has_begun():
                assert time.monotonic() < deadline
                time.sleep(0.002)
            time.sleep(after_s)
            net.site.kill(placed["owner"], placed["shadow"])
            time.sleep(5)
        assert len(stream.lost) < 5, "the gate had no last routes"  # a tenth of a second


def test_the_status_says_so_until_there_is_room(world):
    with closing(Network(world, io_apart=True)) as net:
        east, stream = start_with_little_room(net)
        with stream:
            announce_until(east)
            eventually(lambda: all("table_reloaded" in net.site.processes[node].log.read_text()
                                   for node in net.site.names("io")))
        assert not stream.lost
        eventually(lambda: [each["kind"] for each in net.problems()] == ["fast_path_lost"] * 2, within_s=10)
        assert "fast_path_mb" in net.problems()[0]["message"]

        net.site_config["forwarding"] = "host"
        net.apply()
        net.wait_until_healthy()

        net.site_config["forwarding"] = "gate"
        net.apply()
        restart_io_nodes(net.site, 64)
        net.wait_until_healthy()
