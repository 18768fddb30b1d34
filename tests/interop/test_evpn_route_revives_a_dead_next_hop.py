"""An IPv6 static route's router has died, and the backup route is in use. The router's leaf still announces its
address, as leaves do until it ages out. An I/O node that hears that route again must not take it for a sign of life."""

import time

import pytest
from evpn_fabric import Fabric, Spine
from test_evpn import internal_config, reach
from test_redundant_routers import longest_gap_s
from world import UNDERLAY, eventually

pytestmark = pytest.mark.long

OFFICE, SERVER = "fd24::/64", "fd24::1"


def outage_s(world, leaf_has_the_address):
    """The longest silence of the office, while the operator gives the I/O nodes their second EVPN peer."""
    fabric = Fabric(world)
    spines = [Spine(world, f"spine{n}") for n in (1, 2)]
    client, primary, backup = (fabric.add_host("acme", number) for number in (1, 2, 3))
    for router in (primary, backup):
        router.run(f"ip address add {SERVER}/128 dev lo")
    fabric.customer("acme")["static_routes"] = [{"prefix": OFFICE, "via": ["fd01:2::2"]},
                                                {"prefix": OFFICE, "via": ["fd01:3::2"], "distance": 250}]
    for spine in spines:
        spine.start(
            internal_config(spine, f"bgp listen range {UNDERLAY} peer-group all",
                            "neighbor all route-reflector-client"))
    fabric.leaf.start(internal_config(
        fabric.leaf, "\n ".join(f"neighbor {spine.address} peer-group all" for spine in spines), "advertise-all-vni"))
    fabric.evpn = {"asn": 65000, "peers": [{"address": spines[0].address, "asn": 65000}]}
    fabric.apply()
    fabric.wait_until_protected()
    reach(client, SERVER)
    if leaf_has_the_address:
        fabric.leaf.run("ip address add fd01:2::fe/64 dev br1002 nodad; ping -c 1 -w 10 fd01:2::2")
        eventually(lambda: "fd01:2::2" in spines[1].ask("show bgp l2vpn evpn route type macip"))

    primary.run("sysctl -qw net.ipv6.conf.eth1002.disable_ipv6=1")  # its port stays up, as behind a carrier's line
    eventually(lambda: "distance 250" in fabric.site.perch(f"trace acme fd01:1::2 {SERVER}"))
    reach(client, SERVER)
    time.sleep(3)

    def add_peer():
        fabric.evpn["peers"].append({"address": spines[1].address, "asn": 65000})
        fabric.apply()

    gap = longest_gap_s(client, SERVER, add_peer, 30)
    print(f"longest silence: {gap:.2f} s")
    return gap


def test_the_backup_route_stays_in_use_when_an_evpn_session_comes_up(world):
    assert outage_s(world, leaf_has_the_address=True) < 2


def test_control_the_leaf_announces_no_address(world):
    assert outage_s(world, leaf_has_the_address=False) < 2
