"""A provider's network: a site, its reflector, and customers with their routers.

    router ── circuit ── sandbox ══ core circuit ══ reflector ══ sandbox ── circuit ── router

A test adds customers and routers, calls `start`, and judges by what the routers see. `Customer.config` and
`Link.neighbour` are Perch's config as dictionaries; change them and call `apply`.
"""

import re
import time
from dataclasses import dataclass, field

import pytest
from perch_site import Mover, Site
from routers import Session
from world import REAL_ROOT, eventually

ASN = 64500
CORE_VNI = 100
REFLECTOR = "100.64.0.1"
EVERYWHERE = ["0.0.0.0/0"]
TARGET = "64500:1"


@dataclass
class Link:
    """A customer's router and its circuit. Addresses are by family: `ours` are the sandbox's, `theirs` the router's."""

    router: object
    vni: int
    ours: dict
    theirs: dict
    neighbour: dict
    session: Session
    routes: list
    other_sessions: list = field(default_factory=list)

    def reaches(self, address):
        """Whether a ping from the router is answered."""
        return " 0 received" not in self.router.run(f"ping -c 3 -i 0.05 -W 1 {address}", check=False)


class Customer:
    def __init__(self, backbone, name, **config):
        self.name = name
        self.links = []
        self.address = f"100.64.128.{len(backbone.customers) + 1}"
        self.config = {"name": name, "identity": {"address": self.address}, "circuits": [], "neighbours": [],
                       "vpn": {"import_targets": [TARGET], "export_targets": [TARGET]},
                       "policies": [{"name": "all", "terms": [{"action": "accept"}]}], **config}
        self._backbone = backbone

    def add_router(self, asn, routes=(), over="ipv4", session=None, daemon=None, **neighbour):
        """A router on a circuit of its own. `session` has its settings, and `neighbour` the sandbox's."""
        backbone = self._backbone
        number = len(backbone.links) + 1
        vni = 1000 + number
        ours, theirs = ({"ipv4": f"10.0.{number}.{end}", "ipv6": f"fd00:{number}::{end}"} for end in (1, 2))
        machine = backbone.world.machine(f"{self.name}{len(self.links)}")
        machine.attach(vni, with_subnets(theirs), backbone.site.io_addresses)
        machine.run(f"ip route add default via {ours['ipv4']}; ip route add default via {ours['ipv6']}")
        neighbour = {"address": theirs[over], "asn": asn, "families": ["ipv4", "ipv6"], "hold_s": backbone.hold_s,
                     "import_policy": "all", "export_policy": "all", **neighbour}
        session = Session(ours[over], neighbour.get("local_as", ASN),
                          **{"families": neighbour["families"], "hold_s": neighbour["hold_s"], **(session or {})})
        self.config["circuits"].append(
            {"name": machine.name, "vni": vni, "switches": [machine.address], "addresses": with_subnets(ours)})
        self.config["neighbours"].append(neighbour)
        self.links.append(Link((daemon or backbone.daemon)(machine), vni, ours, theirs, neighbour, session, routes))
        return self.links[-1]

    def peer(self, link=None):
        """The sandbox's own account of its session with that router, or else with the reflector."""
        return self._backbone.site.peers(self.name)[link.neighbour["address"] if link else REFLECTOR]


def with_subnets(addresses):
    return [f"{addresses['ipv4']}/24", f"{addresses['ipv6']}/64"]


def sharing_targets(config):
    """Unless a test says otherwise, the customers to which it gives one target are meant to be one VPN."""
    vpn = config["vpn"]
    targets = dict.fromkeys(vpn.get("import_targets", []) + vpn.get("export_targets", []))
    shared = vpn.get("shared_targets", [{"target": target, "with": ["*"]} for target in targets])
    open_to_all = [each["target"] for each in shared if each["with"] == ["*"]]
    return config | {"vpn": {"shared_targets": shared, "extranet_targets": open_to_all} | vpn}


class Backbone:
    def __init__(self, world, daemon, moving=False, hold_s=9, hosts=3, reflector=None, controllers=1, **site):
        if daemon.needs_root and not REAL_ROOT:
            pytest.skip(f"{daemon.name} needs root")
        self.world, self.daemon, self.moving, self.hold_s = world, daemon, moving, hold_s
        self.site = Site(world, hosts=hosts, controllers=controllers, **site)
        self.customers = []
        self.mover = None
        machine = world.machine("reflector")
        machine.attach(CORE_VNI, [f"{REFLECTOR}/16"], self.site.io_addresses, mtu=9000)
        # Its kernel is the core router too.
        machine.run("cd /proc/sys/net/ipv4; echo 1 > ip_forward; echo 0 | tee conf/*/send_redirects")
        self.reflector = (reflector or daemon)(machine)
        self.core_switches = [machine.address]
        self.site_config, self.core_config = {}, {}
        self.edit_reflector_config = lambda printed: printed

    @property
    def links(self):
        return [link for customer in self.customers for link in customer.links]

    def add_customer(self, name, **config):
        self.customers.append(Customer(self, name, **config))
        return self.customers[-1]

    def apply(self):
        core = {"vni": CORE_VNI, "switches": self.core_switches, "subnet": "100.64.0.0/16",
                "sandbox_addresses": "100.64.128.0/17", "gateways": [REFLECTOR], "remote_subnets": EVERYWHERE,
                **self.core_config}
        site = {"name": "interop", "asn": ASN, "core": core, "reflectors": [REFLECTOR], "hold_s": self.hold_s}
        self.site.apply({"site": site | self.site_config, "customers": [sharing_targets(customer.config) for customer in self.customers]})

    def configure_reflector(self):
        consent = " --despite-lost-withdrawals" if self.reflector.name == "openbgpd" else ""
        printed = self.site.perch(f"reflector-config {self.reflector.name}{consent}")
        self.reflector.reflect(self.edit_reflector_config(printed))

    def start_moves(self):
        if self.moving:
            self.mover = Mover(self.site, [customer.name for customer in self.customers])

    def _resolve_underlay(self):
        """A switch whose first ARP request is lost cannot answer that I/O node for a second, and no gate may move there."""
        for machine in [self.reflector.machine, *(link.router.machine for link in self.links)]:
            machine.run("\n".join(f"ping -n -c 1 -W 10 {node}" for node in self.site.io_addresses))

    def start(self, wait=True):
        if self.moving:
            self._resolve_underlay()
        self.apply()
        self.start_moves()
        self.configure_reflector()
        for link in self.links:
            link.router.serve(link.neighbour["asn"], [link.session, *link.other_sessions], link.theirs, link.routes)
        if wait:
            self.wait_until_established()

    def wait_until_established(self):
        self._connections = eventually(self._established_connections)

    def _connections_of(self, router):
        """Without those of sandboxes that the reflector does not know, which last only until it turns them away."""
        if router is not self.reflector:
            return router.connections()
        clients = router.established() | {customer.address for customer in self.customers}
        return {(local, remote) for local, remote in router.connections()
                if re.search(r"(\d+\.){3}\d+", remote)[0] in clients}

    def _established_connections(self):
        peers = {link.router: {session.address for session in link.router.sessions} for link in self.links}
        peers[self.reflector] = {customer.address for customer in self.customers}
        connections = {}
        for router, wanted in peers.items():
            assert router.established() >= wanted, router.machine.name
            connections[router.machine.name] = self._connections_of(router)
            assert len(connections[router.machine.name]) == len(router.established())
        return connections

    def assert_no_reset(self):
        """Every router still has the connections that it had when all were last found Established."""
        assert self._established_connections() == self._connections

    def expect(self, check, within_s=60):
        """`check` must come to pass, and still pass a little later: if the sandboxes are moving, two moves later."""
        eventually(check, within_s)
        self.mover.wait(2) if self.mover else time.sleep(1)
        assert check() is not False

    def expect_prefixes(self, router, *prefixes):
        def check():
            assert router.prefixes() == set(prefixes), router.machine.name

        self.expect(check)

    def close(self):
        if self.mover:
            self.mover.stop()
        assert not self.site.crashed()
