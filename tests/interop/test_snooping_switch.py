"""A host is behind a switch that snoops MLD, as a Linux bridge does as soon as the LAN has a querier. Such a switch
passes a group's packets only to ports that have reported it, so a router must report its groups (RFC 4861, 7.2.1)."""

import time
from contextlib import closing, suppress

import pytest
from backbone import Backbone
from evpn_fabric import station
from hosts import Host
from routers import Bird
from world import eventually

pytestmark = pytest.mark.long


def what_works(world, has_querier):
    with closing(Backbone(world, Bird)) as backbone:
        acme = backbone.add_customer("acme")
        server, switch, host = Host(backbone, acme, 1), world.machine("switch"), station(world, "pc")
        switch.attach(3000, [], backbone.site.io_addresses)
        switch.run(f"""ip link add lan up type bridge mcast_querier {int(has_querier)}
            ip link set vx3000 master lan
            ip link add port up master lan type veth peer eth0 netns pc""")
        acme.config["circuits"].append(
            {"name": "lan", "vni": 3000, "switches": [switch.address], "addresses": ["10.7.0.1/24", "fd07::1/64"],
             "router_advertisements": {}, "dhcp_relay": [server.address["ipv6"]]})
        server.machine.start("dnsmasq", "dnsmasq --no-daemon --conf-file=/dev/null --port=0 "
                                        "--dhcp-leasefile=$PWD/leases --dhcp-range=fd07::100,fd07::1ff,64")
        backbone.start()
        time.sleep(20)  # the first three advertisements are over, and the querier has had its answers

        host.run("ethtool -K eth0 tx off; ip link set eth0 up; ip address add 10.7.0.2/24 dev eth0; touch leases")
        eventually(lambda: "fe80" in host.run("ip -6 address show dev eth0"))
        host.start("dhclient", "dhclient -6 -d --no-pid -cf /dev/null -sf /bin/true -lf $PWD/leases eth0")
        with suppress(AssertionError):
            eventually(lambda: "iaaddr" in host.run("cat leases") and "proto ra" in host.run("ip -6 route"),
                       within_s=20)
        works = {"lease": "iaaddr" in host.run("cat leases"), "router": "proto ra" in host.run("ip -6 route")}
        host.run("ip address add fd07::2/64 dev eth0")
        works |= {f"ping {each}": " 0 received" not in host.run(f"ping -c 3 -W 1 {each}", check=False)
                  for each in ("10.7.0.1", "fd07::1")}
        print(works, backbone.site.perch("status", check=False).splitlines()[0])
        return works


def test_ipv6_works_behind_a_switch_that_snoops(world):
    works = what_works(world, has_querier=True)
    assert all(works.values()), works


def test_control_no_querier(world):
    works = what_works(world, has_querier=False)
    assert all(works.values()), works
