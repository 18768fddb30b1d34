"""Faults of the underlay, with each I/O node in a network namespace of its own, and the kernel's VXLAN for switches."""

import json
import re
import sys
import time
from contextlib import closing

import pytest
from backbone import ASN, Backbone
from hosts import FAMILIES, Host
from routers import Bird, Frr
from tables import assert_holds, random_table, through
from world import eventually


def problems(site, kind):
    status = json.loads(site.perch("status --json", check=False))
    return [problem["message"] for problem in status["problems"] if problem["kind"] == kind]


def leaders_metrics(site):
    fetch = "import ssl, sys, urllib.request as r; print(r.urlopen(sys.argv[1], context=ssl._create_unverified_context()).read().decode())"
    return site.world.run(f"{sys.executable} -c '{fetch}' https://{site.addresses['controller-0']}:7481/metrics", check=False)


def firewall(machine, hook, rule):
    machine.run("nft -f -", stdin=f"table ip test {{ chain {hook} {{ type filter hook {hook} priority 0; {rule}; }}; }}")


@pytest.mark.parametrize("daemon, over, hook", [(Bird, "ipv6", "input"), (Frr, "ipv4", "output")])
def test_a_customer_leaves_an_io_node_that_loses_its_switch_one_way(world, daemon, over, hook):
    with closing(Backbone(world, daemon, reflector=Bird, io_apart=True)) as backbone:
        site = backbone.site
        link = backbone.add_customer("acme").add_router(65001, over=over)
        switch = link.router.machine
        backbone.start()
        eventually(lambda: site.json("status")["switches"] == {"ready": 2, "desired": 2})
        broken = site.customer("acme")["gate"]
        [sound] = set(site.names("io")) - {broken}

        firewall(site.machines[broken], hook, f"ip saddr {switch.address} drop; ip daddr {switch.address} drop")
        eventually(lambda: site.customer("acme")["gate"] == sound)
        eventually(lambda: link.reaches(link.ours[over]))
        report = f"{broken} cannot reach switch {switch.address}"
        eventually(lambda: report in site.perch("status"))
        assert site.json("status")["verdict"] == "degraded" and report in site.perch("events")
        eventually(lambda: bool(re.search(rf'perch_switch_paths_lost.*switch="{switch.address}".* 1', leaders_metrics(site))))
        assert report in site.perch(f"drain {sound} --dry-run 2>&1", check=False)
        assert report in site.perch(f"move acme --to {broken} 2>&1", check=False)

        site.machines[broken].run("nft flush ruleset")
        eventually(lambda: site.json("status")["verdict"] == "healthy")
        site.move("acme", "gate")
        with switch.cut_off():
            eventually(lambda: switch.address in "".join(problems(site, "switch_silent")))
        eventually(lambda: site.json("status")["verdict"] == "healthy")
        assert site.customer("acme")["gate"] == broken
        backbone.assert_no_reset()


def narrow_the_underlay(world, machines, silently):
    """To 1,500 bytes. If `silently`, only the bridge knows, and the machines' own links still have jumbo frames."""
    for machine in machines:
        world.run(f"ip link set {machine.name} mtu 1500")
        # Or long runs of packets would cross as one, whatever their size.
        machine.run("ethtool -K uplink tx off gso off")
        if not silently:
            machine.run("ip link set uplink mtu 1500")
    world.run("ethtool -K underlay tx off gso off")


def two_sites_of_one_vpn(backbone):
    hosts = []
    for number, name in enumerate(("near", "far"), 1):
        customer = backbone.add_customer(name, advertise_connected=True)
        hosts.append(Host(backbone, customer, number, mtu=1450))
    return hosts


@pytest.mark.parametrize("silently", [False, True], ids=["known_to_the_kernel", "dropped_silently"])
def test_the_default_core_mtu_on_an_underlay_of_1500_bytes_is_reported_and_answered_with_icmp(world, silently):
    with closing(Backbone(world, Bird, io_apart=True)) as backbone:
        site, core = backbone.site, backbone.reflector.machine
        west, east = two_sites_of_one_vpn(backbone)
        narrow_the_underlay(world, [core, west.machine, east.machine, *site.machines.values()], silently)
        backbone.start()

        # 1,500 less 50 for VXLAN and 32 for MPLS in UDP.
        for family, headers in zip(FAMILIES, (28, 48)):
            target = east.address[family]
            eventually(lambda: west.reaches(target))
            eventually(lambda: bool(re.search(r"mtu ?[=:] ?1418", west.ping(target, f"-W 1 -M do -s {1450 - headers}"))), 30)
            eventually(lambda: west.reaches(target, f"-M do -s {1418 - headers}"))
        west.run("ip route flush cache")
        eventually(lambda: west.reaches(east.address["ipv4"], "-M dont -s 1422"))

        eventually(lambda: len(problems(site, "path_mtu")) == 2)
        to_switch, between_nodes = problems(site, "path_mtu")
        assert f"core switch {core.address} has an MTU of 1500" in to_switch and "`mtu` there to 1450" in to_switch
        assert "has an MTU of 1500" in between_nodes and "`bundle_bytes` to 1472" in between_nodes
        assert to_switch in site.perch("events")
        eventually(lambda: bool(re.search(rf'perch_paths_too_narrow.*to="{core.address}".* [12]', leaders_metrics(site))))

        backbone.core_config["mtu"] = 1450
        backbone.apply()
        eventually(lambda: [message.count("switch") for message in problems(site, "path_mtu")] == [0])


def test_bgp_carries_a_table_over_a_core_path_that_drops_large_frames_silently(world):
    with closing(Backbone(world, Bird, io_apart=True)) as backbone:
        site, table = backbone.site, random_table(1, 3000)
        near = backbone.add_customer("near").add_router(65001, routes=table)
        far = backbone.add_customer("far").add_router(65002)
        narrow_the_underlay(world, [backbone.reflector.machine], silently=True)
        backbone.apply()
        eventually(lambda: "io-0, io-1" in "".join(problems(site, "path_mtu")), 30)
        backbone.start()
        eventually(lambda: assert_holds(far.router, through([ASN], through([65001], table))))
        assert near.router.established()
        backbone.assert_no_reset()


def test_no_datagram_between_nodes_is_longer_than_bundle_bytes(world):
    with closing(Backbone(world, Bird, io_apart=True, node_settings="bundle_bytes: 1472")) as backbone:
        site = backbone.site
        west, _ = two_sites_of_one_vpn(backbone)
        backbone.core_config["mtu"] = 1450
        narrow_the_underlay(world, site.machines.values(), silently=True)
        backbone.start()
        eventually(lambda: west.reaches(west.ours["ipv4"]))
        # The sandbox itself is sent the whole frame, and so is the gate its answer.
        eventually(lambda: west.reaches(west.ours["ipv4"], "-W 1 -M do -s 1422"), 10)
        time.sleep(3)
        assert site.json("status")["problems"] == []


def test_no_gate_moves_to_a_node_that_its_broadcasts_do_not_reach(world):
    with closing(Backbone(world, Bird)) as backbone:
        site, host = backbone.site, Host(backbone, backbone.add_customer("acme"), 1)
        backbone.start()
        (other,) = set(site.names("io")) - {site.customer("acme")["gate"]}
        host.run(f"bridge fdb del 00:00:00:00:00:00 dev {host.device} dst {site.addresses[other]}")
        assert host.reaches(host.ours["ipv4"])
        eventually(lambda: bool(problems(site, "not_in_flood_list")), 3)
        site.perch(f"move acme --to {other}", check=False)
        time.sleep(2)  # the old gate passes frames on for a while
        host.run(f"ip neighbour flush dev {host.device}")
        assert host.reaches(host.ours["ipv4"])
