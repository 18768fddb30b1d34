"""The underlay has four ways to a switch, and shares flows among them by their ports. One has been left at an MTU of
1,500, and drops longer packets silently. That must be reported, and full-size packets must arrive or be answered."""

import socket
import time
from contextlib import closing

import pytest
from border_network import PORT, Network, Sink, vpn
from world import eventually

pytestmark = pytest.mark.long

FLOWS = 64


def vanished_and_problems(world, narrow_ports):
    with closing(Network(world, io_apart=True)) as net:
        head = net.add("head", "10.1.0.0/16", tenant="bank", vpn=vpn(1))
        branch = net.add("branch", "10.2.0.0/16", tenant="bank", vpn=vpn(1))
        head.router.machine.run("nft -f -", stdin=f"""table ip narrow {{ chain arrivals {{
            type filter hook input priority 0; udp dport 4789 {narrow_ports} ip length > 1500 drop; }}; }}""")
        for machine in net.site.machines.values():  # so that the rule sees each datagram by itself
            machine.run("ethtool -K uplink tx-udp-segmentation off")
        net.apply()
        eventually(lambda: "10.1.0.0/16" in branch.router.prefixes() and "10.2.0.0/16" in head.router.prefixes())
        sink = Sink(head.router.machine, "10.1.0.0/16")
        branch.router.machine.run("ip address add 10.2.0.1 dev lo")
        sender = branch.router.machine.socket(socket.AF_INET, socket.SOCK_DGRAM)
        sender.bind(("10.2.0.1", 0))

        def lost(size):
            """Linux sets DF, and fragments once it has been told that a packet was too big."""
            for host in range(1, FLOWS + 1):
                sender.sendto(bytes(size - 28), (f"10.1.0.{host}", PORT))
                time.sleep(0.02)
            time.sleep(0.5)
            return FLOWS - sink.take()

        time.sleep(15)
        assert lost(1400) == 0
        rounds = [lost(1500) for _ in range(10)]
        problems = {each["kind"] for each in net.problems()}
        print(f"seen: lost of {FLOWS} in each round: {rounds}; problems: {problems};",
              net.site.perch("status", check=False).splitlines()[0])
        return rounds[-1], problems


def test_one_narrow_link_of_four_is_found(world):
    assert vanished_and_problems(world, "udp sport & 3 == 2") == (0, {"path_mtu"})


def test_control_the_narrow_link_is_the_one_that_port_4789_takes(world):
    assert vanished_and_problems(world, "udp sport & 3 == 1") == (0, {"path_mtu"})
