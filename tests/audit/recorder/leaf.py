"""The edge as the leaf of docs/evpn.md. It learns nothing from VXLAN."""

from .chores import insist
from .machines import run, start
from .routers import FRR_BGPD

LEAF_AS, NODES_AS = 65000, 65100
CONFIG = """router bgp {leaf_as}
 bgp router-id {address}
 no bgp default ipv4-unicast
 no bgp ebgp-requires-policy
 neighbor perch peer-group
 neighbor perch remote-as {nodes_as}
 bgp listen range 0.0.0.0/0 peer-group perch
 address-family l2vpn evpn
  neighbor perch activate
  advertise-all-vni
 exit-address-family
"""


def site_config(layout):
    return {"asn": NODES_AS, "peers": [{"address": layout.address[edge], "asn": LEAF_AS} for edge in layout.edges]}


class Leaf:
    def __init__(self, part):
        self._address, folder = part.layout.address[part.name], part.scratch / "leaf"
        folder.mkdir()
        (folder / "bgpd.conf").write_text(CONFIG.format(leaf_as=LEAF_AS, nodes_as=NODES_AS, address=self._address))
        # Zebra insists that its user is in this group. The mount is seen only by the edge.
        (folder / "group").write_text("root:x:0:\nfrrvty:x:0:root\n")
        run("mount", "--bind", folder / "group", "/etc/group")
        for name, command in [("zebra", ["/usr/lib/frr/zebra", "-f", "/dev/null", "-s", "90000000"]),
                              ("bgpd", [FRR_BGPD, "-f", folder / "bgpd.conf"])]:
            daemon = start(part.out / f"leaf-{name}.log", *command, "-u", "root", "-g", "root", "-P", "0",
                           "--log", "stdout", "--log-level", "warnings", "-z", folder / "zebra",
                           "-i", folder / f"{name}.pid", "--vty_socket", folder)
            part.cleanup.callback(daemon.kill)
            insist((folder / "zebra").exists, 60, "zebra")

    def plug(self, machine, device, vni, mtu):
        run("ip", "-batch", "-", text=f"""link add br{vni} up type bridge mcast_snooping 0
            link add vx{vni} mtu {mtu} master br{vni} type vxlan id {vni} local {self._address} dstport 4789 nolearning
            link set vx{vni} up type bridge_slave learning off
            link add port{vni} mtu {mtu} up master br{vni} type veth peer {device} mtu {mtu} netns {machine.name}""")
