"""One or two sites with borders, on one core circuit whose gateway can also be their reflector."""

import json
import socket
import time
from contextlib import suppress
from ipaddress import IPv4Address

from backbone import ASN, CORE_VNI, REFLECTOR, Backbone
from scripted_router import VPNV4, VPNV6, Router, plain_update
from perch_site import Site
from routers import Bird
from world import eventually

POOLS = {"ams": "100.64.128.0", "fra": "100.64.192.0"}
BORDERS = {"ams": ["100.64.0.11", "100.64.0.12"], "fra": ["100.64.0.21", "100.64.0.22"]}
INTERNET = {"table": "64500:901", "defaults": "64500:902", "customers": "64500:903"}
FLOWS, PORT = 40, 9000


def vpn(*numbers, **more):
    targets = [f"{ASN}:{number}" for number in numbers]
    return {"import_targets": targets, "export_targets": targets, **more}


def site_peers(other):
    return [{"address": address, "role": "site", "border": border} for border, address in zip("ab", BORDERS[other])]


def trusting_all(config: dict) -> dict:
    """A customer that shares a target with every tenant takes any address from each, unless the test has a policy."""
    own = config.get("vpn", {})
    if "import_policy" in own or not any(each["with"] == ["*"] for each in own.get("shared_targets", [])):
        return config
    policy = {"name": "anybodys", "terms": [{"match": {"tenants": ["*"]}}]}
    return config | {"vpn": own | {"import_policy": "anybodys"}, "policies": [*config.get("policies", []), policy]}


class Network(Backbone):
    """`borders[site]` is that site's `borders` key, and `core` the gateway's machine."""

    def __init__(self, world, sites=("ams",), reflector=Bird, hosts=3, **options):
        super().__init__(world, Router, reflector=reflector, hosts=hosts, **options)
        self.core, self.routers = self.reflector.machine, []
        self.sites = {
            name: self.site if name == "ams" else Site(world, hosts=hosts, folder=name, **options) for name in sites}
        self.borders = {name: {"addresses": BORDERS[name], "peers": []} for name in sites}
        self.io_nodes = [node for site in self.sites.values() for node in site.io_addresses]
        for node in self.io_nodes[len(self.site.io_addresses):]:
            self.core.run(f"bridge fdb append 00:00:00:00:00:00 dev vx{CORE_VNI} dst {node}")

    def add(self, name, *prefixes, site="ams", asn=None, neighbour=None, **config):
        """A customer with one router, which announces the prefixes. Returns its link, which also has its `config`."""
        self.site = self.sites[site]
        customer = self.add_customer(name, **{"vpn": {}} | config)
        customer.home = site
        customer.address = customer.config["identity"]["address"] = str(IPv4Address(POOLS[site]) + len(self.customers))
        link = customer.add_router(asn or 65000 + len(self.customers), **neighbour or {})
        self.site = self.sites["ams"]
        link.customer, link.config = customer, customer.config
        link.announce = lambda prefix, path=(), communities=(): link.router.offer(
            prefix, plain_update([prefix], [link.neighbour["asn"], *path], link.theirs, communities))
        for prefix in prefixes:
            link.announce(prefix)
        self.routers.append(link.router.start(link.neighbour["asn"]))
        return link

    def core_machine(self, name, address):
        machine = self.world.machine(name)
        machine.attach(CORE_VNI, [f"{address}/16"], [*self.io_nodes, self.core.address], mtu=9000)
        self.core.run(f"bridge fdb append 00:00:00:00:00:00 dev vx{CORE_VNI} dst {machine.address}")
        self.core_switches.append(machine.address)
        return machine

    def add_pe(self, address, families=(VPNV4, VPNV6), **options):
        """Another vendor's PE or reflector, on the core circuit."""
        machine = self.core_machine("pe" + address.split(".")[-1], address)
        if "dial" in options:  # it talks only to the reflector
            self.core_switches.remove(machine.address)
        self.routers.append(Router(machine).start(ASN, families, address=address, **options))
        return self.routers[-1]

    def document(self, name):
        core = {"vni": CORE_VNI, "switches": self.core_switches, "subnet": "100.64.0.0/16",
                "sandbox_addresses": f"{POOLS[name]}/18", "gateways": [REFLECTOR],
                "remote_subnets": ["0.0.0.0/0"]} | self.core_config
        return {"site": {"name": name, "number": list(POOLS).index(name) + 1, "asn": ASN, "core": core,
                         "borders": self.borders[name]} | self.site_config,
                "customers": [trusting_all(each.config) for each in self.customers if each.home == name]}

    def apply(self, *names):
        for name in names or self.sites:
            self.sites[name].apply(self.document(name))

    def start_bird(self, *other_clients):
        """The config that `perch` prints for ams, with more clients as in docs/other-pes.md."""
        more = "".join(f"protocol bgp other{number} from perch {{ neighbor {address} as {ASN}; }}\n"
                       for number, address in enumerate(other_clients))
        self.reflector.reflect(self.site.perch(f"reflector-config bird --reflector {REFLECTOR}") + more)

    def problems(self, name="ams"):
        return json.loads(self.sites[name].perch("status --json", check=False))["problems"]

    def wait_until_healthy(self):
        def is_healthy():
            for name, site in self.sites.items():
                assert not (problems := self.problems(name)), problems
                listing = site.json("get customers")
                for each in listing["customers"] + listing.get("borders", []):
                    assert each["protected_as_site_allows"] and each["established"] == each["sessions"], each

        eventually(is_healthy)

    def close(self):
        for router in self.routers:
            router.close()
        assert not any(site.crashed() for site in self.sites.values())


class Sink:
    """Counts the UDP datagrams that reach a machine at one port. It answers for all of `prefixes`."""

    def __init__(self, machine, *prefixes, port=PORT):
        for prefix in prefixes:
            machine.run(f"ip route add local {prefix} dev lo")
        self._socket = machine.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 21)
        self._socket.bind(("0.0.0.0", port))
        self._socket.setblocking(False)

    def take(self):
        count = 0
        with suppress(BlockingIOError):
            while self._socket.recv(2000):
                count += 1
        return count


class Flows:
    """Sends one datagram to each of FLOWS hosts of a /24."""

    def __init__(self, machine, source):
        machine.run(f"ip address replace {source} dev lo")
        self._socket = machine.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._socket.bind((source, 0))

    def arrivals(self, network, *sinks, wait_s=0.2):
        for sink in sinks:
            sink.take()
        self._send(network)
        time.sleep(wait_s)
        return [sink.take() for sink in sinks]

    def lost(self, network, sink, seconds, as_long_as=lambda: True):
        """Sends five times a second. A packet that is only late does not count."""
        sink.take()
        until, missing = time.monotonic() + seconds, 0
        while time.monotonic() < until and as_long_as():
            self._send(network)
            time.sleep(0.2)
            missing += FLOWS - sink.take()
        time.sleep(2)
        return missing - sink.take()

    def _send(self, network):
        for host in range(1, FLOWS + 1):
            self._socket.sendto(b"payload", (f"{network}.{host}", PORT))
