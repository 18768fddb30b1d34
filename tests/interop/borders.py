"""A site with borders, two gateways, and two reflectors: on loopbacks beyond the gateways, or on those themselves."""

from backbone import CORE_VNI, REFLECTOR, Backbone
from routers import Bird
from world import eventually

BORDERS = {"border:a": "100.64.255.253", "border:b": "100.64.255.254"}
GATEWAYS = [REFLECTOR, "100.64.0.2"]
LOOPBACKS = ["10.255.0.1", "10.255.0.2"]


class BehindBorders(Backbone):
    """`peers` is the borders' config for the reflectors."""

    def __init__(self, world, reflector=Bird, addresses=LOOPBACKS, peer=None, **options):
        super().__init__(world, Bird, reflector=reflector, **options)
        second = world.machine("gateway")
        second.attach(CORE_VNI, [f"{GATEWAYS[1]}/16"], self.site.io_addresses, mtu=9000)
        second.run("cd /proc/sys/net/ipv4; echo 1 > ip_forward; echo 0 | tee conf/*/send_redirects")
        self.gateways = [self.reflector.machine, second]
        self.reflectors = [reflector(each) for each in self.gateways]
        if addresses == LOOPBACKS:
            self.reflectors = [reflector(self._machine_beyond(number)) for number in range(2)]
            self.reflector = self.reflectors[0]
        self.core_switches.append(second.address)
        self.core_config = {"gateways": GATEWAYS}
        self.peers = [{"address": address, "vpns": "all", **(peer or {})} for address in addresses]
        self.site_config = {"reflectors": [], "borders": {"peers": self.peers}}

    def _machine_beyond(self, number):
        machine = self.world.machine(f"beyond{number}")
        machine.run(f"""ip address add {LOOPBACKS[number]}/32 dev lo
            ip route add 100.64.0.0/16 via {self.gateways[number].address}
            ethtool -K uplink tx off""")
        for gateway in self.gateways:
            gateway.run(f"ip route add {LOOPBACKS[number]} via {machine.address}")
        return machine

    def configure_reflector(self):
        for reflector, peer in zip(self.reflectors, self.peers):
            reflector.reflect(self.site.perch(f"reflector-config {reflector.name} --reflector {peer['address']}"))

    def _established_connections(self):
        peers = {link.router: {link.session.address} for link in self.links}
        peers |= {reflector: set(BORDERS.values()) for reflector, _ in zip(self.reflectors, self.peers)}
        for router, wanted in peers.items():
            assert router.established() == wanted and len(router.connections()) == len(wanted), router.machine.name
        return {router.machine.name: router.connections() for router in peers}

    def wait_until_well(self):
        def is_well():
            listing = self.site.json("get customers")
            for each in listing["customers"] + listing["borders"]:
                assert each["protected_as_site_allows"] and "move" not in each, each
                assert each["established"] == each["sessions"], each

        eventually(is_well)

    def seen_by_reflectors(self):
        """Their connections, and how much the borders have sent them."""
        return [(each.connections(), [each.updates_from(border) for border in BORDERS.values()])
                for each in self.reflectors]
