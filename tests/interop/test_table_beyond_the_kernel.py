"""A customer's table outgrows `fast_path_mb`, so that its gate's one thread forwards for it."""

import random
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


def test_the_status_says_so_until_there_is_room(world):
    with closing(Network(world, io_apart=True)) as net:
        west = net.add("acme", "10.1.0.0/24")
        east = add_router(net, west, "10.2.0.0/24")
        net.apply()
        net.wait_until_healthy()
        restart_io_nodes(net.site, 8)
        net.wait_until_healthy()

        scattered = [f"{IPv4Address(each)}/32" for each in random.Random(1).sample(range(20 << 24, 99 << 24), ROUTES)]
        with Stream(west.router.machine, "10.1.0.1", east.router.machine, "10.2.0.1") as stream:
            for at in range(0, ROUTES, 700):
                east.router.offer(scattered[at], plain_update(scattered[at:at + 700], [65100], east.theirs))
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
