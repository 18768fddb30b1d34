"""`perch nodes` names the hook at which an I/O node really forwards, also behind another tc filter."""

import os
import time
from contextlib import closing

import pytest
from borders import BehindBorders
from hosts import Host
from world import REAL_ROOT, eventually

pytestmark = [pytest.mark.long, pytest.mark.skipif(not REAL_ROOT, reason="kernel programs need root")]


def play(world, priority, match="u32 0 0", stays=False, pings=False):
    with closing(BehindBorders(world, io_apart=True)) as network:
        site, acme = network.site, network.add_customer("acme")
        west, east = Host(network, acme, 1), Host(network, acme, 2)
        network.start()
        network.wait_until_well()
        node = site.customer("acme")["standby"]
        machine = site.machines[node]
        # Takes every IPv4 packet and lets it pass, as a mirror, a policer or a monitoring agent does.
        match = match.format(switch=west.machine.address, vni=west.vni << 8)
        machine.run(f"tc filter add dev uplink ingress priority {priority} protocol ip u32 match {match} flowid 1:1")
        site.perch(f"move acme --to {node}")
        eventually(lambda: west.reaches(east.address["ipv4"]))
        time.sleep(15)  # a new gate may look at every frame for 13 s
        if pings:
            west.run(f"ping -n -q -c 20 -i 0.2 {east.address['ipv4']}")

        machine.run("nft -f -", stdin="""table ip seen { chain up { type filter hook input priority 0
            udp dport 4789 ip length 1078 counter; }; }""")
        assert " 0% packet loss" in west.run(f"ping -n -q -c 100 -i 0.01 -s 1000 {east.address['ipv4']}")
        at_socket = int(machine.run("nft list table ip seen").split("packets ")[1].split()[0])
        row = " ".join(next(line for line in site.perch("nodes").splitlines() if line.startswith(node)).split())
        assert site.customer("acme")["gate"] == node
        assert at_socket == 0 or " udp" in row, "\n".join([
            f"{at_socket} of 200 packets went to the node's socket, but: {row}", site.perch("status", check=False),
            machine.run("tc filter show dev uplink ingress")])
        has_tcx = tuple(map(int, os.uname().release.split(".")[:2])) >= (6, 6)
        assert at_socket == 0 or not has_tcx, row
        assert (site.json("status")["verdict"] == "healthy") == (at_socket == 0)
        assert not stays or "perch_gate_tc" in machine.run("tc filter show dev uplink ingress")


def test_a_filter_at_priority_1(world):
    play(world, priority=1)


def test_a_filter_that_takes_only_one_switchs_packets(world):
    play(world, priority=1, match="ip src {switch}")


def test_a_filter_that_takes_only_one_vni(world):
    play(world, priority=1, match="u32 {vni:#x} 0xffffff00 at 32")


def test_a_filter_that_takes_some_flows_of_a_circuit_but_not_its_bgp_or_arp(world):
    play(world, priority=1, match="u16 0x0800 0xffff at 48 match u8 1 0xff at 59", pings=True)  # ICMP inside


def test_an_earlier_filter_that_takes_no_vxlan_keeps_its_place(world):
    play(world, priority=1, match="ip protocol 6 0xff", stays=True)


def test_control_a_filter_behind_perchs(world):
    play(world, priority=50000)
