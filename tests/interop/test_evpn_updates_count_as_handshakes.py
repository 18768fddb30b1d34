"""An I/O node's EVPN sessions must outlast the fabric's ordinary routes."""

import re
import socket
import time
from contextlib import closing, suppress
from ipaddress import ip_address

import pytest
from backbone import Backbone
from evpn_spine import RawSpine, announcement, mac_route
from evpn_fabric import Fabric, Leaf, from_guide, station
from routers import Bird
from test_evpn import reach
from world import eventually

pytestmark = pytest.mark.long

LEAF = "198.18.0.200"


def sessions_lost(site):
    return sum((machine.folder / f"{name}.log").read_text().count("evpn_session_down")
               for name, machine in site.machines.items())


def learn_stations(world, busy_leaves):
    """Eight leaves of FRR, set up as in docs/evpn.md. Each busy one learns 40 stations a second, in a VNI that is not
    Perch's. Returns the sessions that were lost, and the pings of a customer on the first leaf."""
    fabric = Fabric(world)
    host, _ = fabric.add_host("acme", 1), fabric.add_host("acme", 2)
    others = [Leaf(world, f"leaf{number}") for number in range(7)]
    lan, ports = station(world, "lan"), []
    for vni, leaf in enumerate([fabric.leaf, *others], 7000):
        leaf.plug(lan, vni, [])
        ports.append(lan.socket(socket.AF_PACKET, socket.SOCK_RAW))
        ports[-1].bind((f"eth{vni}", 0))
    for leaf in others:
        leaf.start(from_guide("frr", leaf))
        fabric.evpn["peers"].append(fabric.evpn["peers"][0] | {"address": leaf.address})
    fabric.start_as_in_guide()
    reach(host, "10.1.2.2")
    fabric.wait_until_protected()
    time.sleep(3)
    before = sessions_lost(fabric.site)
    ping = host.start("ping", "ping -n -q -i 0.02 -c 600 -W 1 10.1.2.2")
    for number in range(600):
        for port in ports[:busy_leaves]:
            port.send(b"\2\0\0\0\0\1\2\1" + number.to_bytes(4) + b"\x90\0" + bytes(46))
        time.sleep(0.025)
    ping.wait()
    print(fabric.problems(), fabric.site.perch("events"))
    return sessions_lost(fabric.site) - before, 600 - int(re.search(r"(\d+) received", ping.log.read_text())[1])


def routes(first, count):
    return b"".join(mac_route(LEAF, 7000, b"\2\1" + number.to_bytes(4), str(ip_address("11.0.0.0") + number))
                    for number in range(first, first + count))


def send_from_one_spine(world, writes, pause_s):
    with closing(Backbone(world, Bird, io_apart=True)) as net:
        spine = RawSpine(world)
        net.site_config["evpn"] = spine.config
        net.apply()
        eventually(lambda: len(spine.sessions) == 2)
        for each in writes:
            for session in list(spine.sessions.values()):
                with suppress(OSError):
                    session.send(each)
            time.sleep(pause_s)
        time.sleep(3)
        return sessions_lost(net.site)


def table(size):
    return [b"".join(announcement(LEAF, routes(first, 60)) for first in range(0, size, 60))]


def updates(count):
    return [announcement(LEAF, routes(number, 1)) for number in range(count)]


def test_sessions_outlast_eight_busy_leaves(world):
    assert learn_stations(world, busy_leaves=8) == (0, 0)


def test_control_sessions_outlast_two_busy_leaves(world):
    assert learn_stations(world, busy_leaves=2) == (0, 0)


@pytest.mark.parametrize("writes, pause_s", [(lambda: table(300_000), 0), (lambda: updates(1000), 0.005)],
                         ids=["300000-routes", "200-a-second"])
def test_sessions_outlast_a_spine_s_routes(world, writes, pause_s):
    lost = send_from_one_spine(world, writes(), pause_s)
    assert lost == 0


@pytest.mark.parametrize("writes, pause_s", [(lambda: table(60_000), 0), (lambda: updates(1000), 0.02)],
                         ids=["60000-routes", "50-a-second"])
def test_control_sessions_outlast_a_spine_s_routes(world, writes, pause_s):
    lost = send_from_one_spine(world, writes(), pause_s)
    assert lost == 0
