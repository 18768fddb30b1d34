"""An I/O node's route to a switch has two next hops, and one silently loses everything. Flows leave its ports for the
others (docs/paths.md), whichever of Linux's hash policies the machine has."""

import socket
import struct
import time
from contextlib import closing, suppress

import pytest
from borders import BehindBorders
from hosts import Host
from world import REAL_ROOT, eventually

pytestmark = [pytest.mark.long, pytest.mark.skipif(not REAL_ROOT, reason="kernel programs need root")]

FLOWS = 100


def flows_that_arrive(west, east):
    arrived = set()
    raw = west.machine.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP)
    with east.udp("ipv4", port=9000) as sink, raw:
        for number in range(FLOWS):
            raw.sendto(struct.pack("!HHHHI", 20000 + number, 9000, 12, 0, 0), (east.address["ipv4"], 0))
            time.sleep(0.002)
        sink.settimeout(0.5)
        with suppress(TimeoutError):
            while True:
                arrived.add(sink.recvfrom(100)[1][1])
    return len(arrived)


def play(world, policy, fast_path):
    with closing(BehindBorders(world, io_apart=True, fast_path=fast_path)) as network:
        site, acme = network.site, network.add_customer("acme")
        acme.add_router(65001)
        west, east = Host(network, acme, 1), Host(network, acme, 2)
        switch, spines = east.machine.address, [world.machine(f"spine-{number}") for number in range(2)]
        acme.config["static_routes"] = [{"prefix": "10.2.0.0/24", "via": [east.address["ipv4"]]}]
        for spine in spines:
            spine.run("cd /proc/sys/net/ipv4; echo 1 > ip_forward; echo 0 | tee conf/*/send_redirects")
        for name in site.names("io"):  # 0x37 is addresses, protocol and ports: the same fields as policy 1
            site.machines[name].run(f"""sysctl -qw net.ipv4.fib_multipath_hash_policy={policy}
                sysctl -qw net.ipv4.fib_multipath_hash_fields=0x37
                ip route add {switch} {' '.join(f'nexthop via {spine.address}' for spine in spines)}""")
        network.start()
        network.wait_until_well()
        site.move("acme", "gate")
        eventually(lambda: flows_that_arrive(west, east) == FLOWS)
        time.sleep(15)  # a new gate may look at every frame for 13 s
        assert flows_that_arrive(west, east) == FLOWS

        spines[0].run(f"ip route add blackhole {switch}")
        counts = []
        for _ in range(8):
            time.sleep(4)
            counts.append(flows_that_arrive(west, east))
        assert counts[-3:] == [FLOWS] * 3, f"flows that arrive: {counts}\n{site.perch('status', check=False)}"


def test_flows_leave_a_dead_next_hop_under_the_custom_hash(world):
    play(world, 3, "auto")


def test_control_the_hash_on_ports(world):
    play(world, 1, "auto")


def test_control_the_custom_hash_under_the_udp_hook(world):
    play(world, 3, "udp")
