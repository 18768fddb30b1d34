"""The probes of the I/O nodes must cost no host its address, and leave its neighbour cache right."""

import json
import re
import socket
from contextlib import closing
from ipaddress import ip_address, ip_interface
from pathlib import Path

import pytest
from backbone import REFLECTOR, Backbone
from routers import Bird
from world import REAL_ROOT, eventually

NETWORKD = "/lib/systemd/systemd-networkd"
ETH_P_ARP = 0x0806
PROBE_MAC_PREFIX = bytes([0x0E, 0x50])


def add_office(backbone, customer, vni, ours, theirs):
    """A circuit whose router is named in the config, and so is probed, but has no address yet."""
    router = backbone.world.machine(f"office{vni}")
    router.attach(vni, [], backbone.site.io_addresses)
    customer.config["circuits"].append(
        {"name": router.name, "vni": vni, "switches": [router.address], "addresses": [ours]})
    customer.config["neighbours"].append({"address": str(ip_interface(theirs).ip), "asn": 65001})
    return router


def reaches(router, address):
    return " 1 received" in router.run(f"ping -n -c 1 -W 1 {ip_interface(address).ip}", check=False)


def ready_switches(site):
    return json.loads(site.perch("status --json", check=False))["switches"]["ready"]


@pytest.mark.skipif(not REAL_ROOT or not Path(NETWORKD).exists(), reason="needs root and systemd-networkd")
def test_a_probed_router_that_checks_its_address_as_it_boots_comes_up(world):
    offices = {3000: ("169.254.10.1/30", "169.254.10.2/30"), 3001: ("10.7.0.1/31", "10.7.0.0/31"),
               3002: ("fd07::1/64", "fd07::2/64")}
    with closing(Backbone(world, Bird)) as backbone:
        acme = backbone.add_customer("acme")
        routers = {vni: add_office(backbone, acme, vni, *addresses) for vni, addresses in offices.items()}
        backbone.start()
        for vni, router in routers.items():
            (router.folder / "office.network").write_text(
                f"[Match]\nName=vx{vni}\n[Network]\nIPv6DuplicateAddressDetection=3\n"
                f"[Address]\nAddress={offices[vni][1]}\nDuplicateAddressDetection=both\n")
            router.run(f"echo 1 > /proc/sys/net/ipv6/conf/vx{vni}/accept_dad")
            # A read-only /sys tells networkd not to wait for udev.
            router.start("networkd", "unshare --mount sh -ec 'mount -t sysfs -o ro sysfs /sys; "
                         "mount -t tmpfs run /run; mkdir -p /run/systemd/network; "
                         f"cp office.network /run/systemd/network; SYSTEMD_LOG_TARGET=console exec {NETWORKD}'")
        backbone.site.move("acme", "gate")  # so the sandbox announces itself while they check
        for vni, router in routers.items():
            eventually(lambda: reaches(router, offices[vni][0]), 30)
        eventually(lambda: ready_switches(backbone.site) == 4)


def test_a_strict_router_answers_probes_and_keeps_the_mac_of_its_gateway(world):
    with closing(Backbone(world, Bird)) as backbone:
        acme = backbone.add_customer("acme")
        mac = acme.config["identity"]["mac"] = "02:aa:00:00:00:01"
        router = add_office(backbone, acme, 3000, "10.7.0.1/30", "10.7.0.2/30")
        router.run("cd /proc/sys/net/ipv4/conf/vx3000; echo 1 > rp_filter; echo 2 > arp_ignore\n"
                   "ip address add 10.7.0.2/30 dev vx3000")
        router.start("neighbours", "ip -4 monitor neigh dev vx3000")
        backbone.start()
        eventually(lambda: ready_switches(backbone.site) == 2)
        backbone.site.move("acme", "gate")
        eventually(lambda: reaches(router, "10.7.0.1"))
        log = router.folder / "neighbours.log"
        eventually(lambda: mac in log.read_text())
        assert set(re.findall(r"^10\.7\.0\.1 .*lladdr (\S{17})", log.read_text(), re.M)) == {mac}


def test_no_probe_of_the_core_or_its_gateways_looks_like_a_conflict_or_comes_from_a_station(world):
    with closing(Backbone(world, Bird)) as backbone:
        backbone.core_config["gateways"] = [REFLECTOR, "100.64.0.2"]  # with two, the nodes watch them as well
        backbone.add_customer("acme")
        backbone.start()
        senders = []
        with backbone.reflector.machine.socket(socket.AF_PACKET, socket.SOCK_RAW, 0) as tap:
            tap.bind(("vx100", ETH_P_ARP))
            tap.settimeout(30)
            while len(senders) < 100:
                if (frame := tap.recv(64))[6:8] == PROBE_MAC_PREFIX:
                    senders.append(str(ip_address(frame[28:32])))
        assert set(senders) == {"100.64.0.0"}
