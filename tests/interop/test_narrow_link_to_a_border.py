"""A border's peer lies beyond a link that is narrower than Ethernet, such as a GRE tunnel. No sandbox takes fragments,
so the segments must fit."""

from contextlib import closing

import pytest
from backbone import ASN
from border_network import Network, site_peers, vpn
from scripted_router import VPNV4, VPNV6, Router, plain_update, vpn_update
from world import eventually

pytestmark = pytest.mark.long

PREFIXES = [f"10.100.{n}.0/24" for n in range(200)]
FAR_REFLECTOR = "10.255.0.1"
SUBNETS = {"ams": "100.64.0.0/16", "fra": "100.65.0.0/16"}


class TwoSubnets(Network):
    """The other site has a core subnet of its own, and the same machine for its gateway."""

    def __init__(self, world):
        super().__init__(world, ("ams", "fra"))
        self.core.run("ip address add 100.65.0.1/16 dev vx100")
        self.borders["fra"]["addresses"] = ["100.65.0.21", "100.65.0.22"]
        self.borders["fra"]["peers"] = site_peers("ams")
        self.borders["ams"]["peers"] = [
            peer | {"address": address} for peer, address in zip(site_peers("fra"), self.borders["fra"]["addresses"])]

    def document(self, name):
        document = super().document(name)
        document["site"]["core"]["remote_subnets"] = [SUBNETS["fra" if name == "ams" else "ams"]]
        if name == "fra":
            document["site"]["core"] |= {
                "subnet": SUBNETS["fra"], "sandbox_addresses": "100.65.192.0/18", "gateways": ["100.65.0.1"]}
            for customer in document["customers"]:
                customer["identity"]["address"] = customer["identity"]["address"].replace("100.64.", "100.65.")
        return document


def narrow(gateway, source, destination, mtu):
    gateway.run(f"""ip route add {destination} dev vx100 mtu lock {mtu} table 7
        ip rule add from {source} to {destination} table 7""")


@pytest.mark.parametrize("mtu", [1476, 1500], ids=["narrow", "control"])
def test_another_sites_routes_arrive(world, mtu):
    with closing(TwoSubnets(world)) as net:
        narrow(net.core, SUBNETS["ams"], SUBNETS["fra"], mtu)
        head = net.add("head", "10.1.0.0/16", tenant="bank", vpn=vpn(1))
        branch = net.add("branch", site="fra", tenant="bank", vpn=vpn(1))
        net.apply()
        eventually(branch.router.prefixes)
        head.router.offer("table", plain_update(PREFIXES, [head.neighbour["asn"]], head.theirs))
        eventually(lambda: branch.router.prefixes() >= set(PREFIXES), 8)
        assert "hold timer" not in "".join(site.perch("events") for site in net.sites.values())


@pytest.mark.parametrize("discovers", [False, True], ids=["without_discovery", "control"])
def test_a_reflectors_routes_arrive(world, discovers):
    with closing(Network(world)) as net:
        machine = world.machine("beyond")
        machine.run(f"""ip address add {FAR_REFLECTOR}/32 dev lo
            ip route add {SUBNETS["ams"]} via {net.core.address}
            ethtool -K uplink tx off gso off
            echo {int(not discovers)} > /proc/sys/net/ipv4/ip_no_pmtu_disc""")
        net.core.run(f"ip route add {FAR_REFLECTOR} via {machine.address}")
        narrow(net.core, FAR_REFLECTOR, SUBNETS["ams"], 1400)
        reflector = Router(machine).start(ASN, (VPNV4, VPNV6), address=FAR_REFLECTOR)
        net.routers.append(reflector)
        net.borders["ams"]["peers"] = [{"address": FAR_REFLECTOR, "border": "a"}]
        branch = net.add("branch", tenant="bank", vpn=vpn(1, external=True))
        reflector.offer("first", vpn_update(["10.1.0.0/16"], 7, [1], "10.255.0.9"))
        net.apply()
        eventually(branch.router.prefixes)
        reflector.offer("table", vpn_update(PREFIXES, 7, [1], "10.255.0.9"))
        eventually(lambda: branch.router.prefixes() >= set(PREFIXES), 8)
        assert "hold timer" not in net.site.perch("events")
