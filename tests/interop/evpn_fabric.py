"""An EVPN fabric of FRR on Linux bridges, which learns nothing from VXLAN, and the hosts on its ports."""

import json
import re
from ipaddress import IPv4Address
from pathlib import Path

import yaml
from backbone import ASN, CORE_VNI, REFLECTOR, TARGET, sharing_targets
from perch_site import Site
from routers import Bird, Frr, Session
from routers.frr import JOIN_GROUP
from world import UNDERLAY, Namespace, eventually

GUIDE = Path(__file__).parents[2] / "docs/evpn.md"


class Spine(Frr):
    """FRR on a machine of its own."""

    def __init__(self, world, name):
        super().__init__(world.machine(name))
        self.world, self.address = world, self.machine.address
        self._run_folder = f"/run/{name}"

    def start(self, config):
        (self.machine.folder / "config").write_text(config)
        self.run(f"mkdir -p {self._run_folder}; touch {self._run_folder}/vtysh.conf; {JOIN_GROUP}")
        self._start("zebra", "/dev/null -s 90000000")
        eventually(lambda: self.run(f"test -S {self._run_folder}/zebra"))
        self.bgpd = self._start("bgpd", "$PWD/config")
        eventually(lambda: "router bgp" in self.ask("show running-config"))


class Leaf(Spine):
    """Each VNI has a bridge, whose one port leads to the device ethVNI in another namespace."""

    def add_vnis(self, vnis, station, mtu=1500):
        self.machine.run("echo 1 > /proc/sys/net/ipv6/conf/default/addr_gen_mode; ip -batch -", stdin="".join(
            f"link add br{vni} up type bridge mcast_snooping 0\n"
            f"link add vx{vni} mtu {mtu} master br{vni} type vxlan id {vni} local {self.address} dstport 4789 "
            "nolearning\n"
            f"link set vx{vni} up type bridge_slave learning off neigh_suppress on\n"
            f"link add port{vni} mtu {mtu} up master br{vni} type veth peer eth{vni} mtu {mtu} netns {station}\n"
            for vni in vnis))

    def plug(self, machine, vni, addresses, mtu=1500):
        self.add_vnis([vni], machine.folder.name, mtu)
        machine.run("\n".join([f"ethtool -K eth{vni} tx off",
                               *(f"ip address add {address} dev eth{vni}" for address in addresses),
                               f"ip link set eth{vni} up"]))

    def vteps_of(self, vni, mac):
        """Where its kernel sends that address's frames. Zeros stand for the flood list."""
        entries = json.loads(self.run(f"bridge -json fdb show dev vx{vni}"))
        return {entry["dst"] for entry in entries if entry["mac"] == mac and "dst" in entry}


def station(world, name):
    """A machine that is not on the underlay."""
    world.run(f"ip netns add {name}")
    machine = Namespace([*world._enter, "nsenter", f"--net=/run/netns/{name}"], world.folder / name)
    machine.run("echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad; ip link set lo up")
    return machine


def from_guide(language, leaf):
    block = re.search(rf"^```{language}\n(.*?)^```", GUIDE.read_text(), re.M | re.S)[1]
    return block.replace("192.0.2.0/24", str(UNDERLAY)).replace("192.0.2.20", leaf.address)


class Fabric:
    """A site whose core and circuits are all on leaves. `evpn` and `customers` are its config, for `apply`."""

    def __init__(self, world, **site):
        self.world = world
        self.site = Site(world, **{"hosts": 2, "io_apart": True} | site)
        self.leaf = Leaf(world, "leaf")
        self.evpn = yaml.safe_load(from_guide("yaml", self.leaf))["site"]["evpn"]
        self.site_config, self.customers = {}, {}
        self.gateway = station(world, "gateway")
        self.leaf.plug(self.gateway, CORE_VNI, [f"{REFLECTOR}/16"], mtu=9000)
        self.gateway.run("cd /proc/sys/net/ipv4; echo 1 > ip_forward; echo 0 | tee conf/*/send_redirects")

    def customer(self, name):
        mac = f"02:aa:00:00:00:{len(self.customers):02x}"
        return self.customers.setdefault(name, {
            "name": name, "identity": {"mac": mac}, "circuits": [], "neighbours": [], "advertise_connected": True,
            "vpn": {"import_targets": [TARGET], "export_targets": [TARGET]}})

    def mac_of(self, name):
        return self.customers[name]["identity"]["mac"]

    def add_host(self, name, number, leaf=None):
        """It is 10.1.NUMBER.2 and fd01:NUMBER::2, on VNI 1000 + NUMBER."""
        leaf, host = leaf or self.leaf, station(self.world, f"host{number}")
        leaf.plug(host, 1000 + number, [f"10.1.{number}.2/24", f"fd01:{number}::2/64"])
        host.run(f"ip route add default via 10.1.{number}.1; ip route add default via fd01:{number}::1")
        self.customer(name)["circuits"].append({"name": f"c{number}", "vni": 1000 + number, "switches": [leaf.address],
                                                "addresses": [f"10.1.{number}.1/24", f"fd01:{number}::1/64"]})
        return host

    def add_bfd_router(self, customers, circuits):
        """One BIRD, with a session and BFD at 3 x 300 ms on each of so many circuits of each customer."""
        machine = self.world.machine("router")
        vnis = range(5000, 5000 + customers * circuits)
        self.leaf.add_vnis(vnis, machine.name)
        commands, sessions = [], []
        for number, vni in enumerate(vnis):
            ours, theirs = (str(IPv4Address("10.2.0.0") + 4 * number + end) for end in (1, 2))
            commands.append(f"address add {theirs}/30 dev eth{vni}\nlink set eth{vni} up\n")
            sessions.append(Session(ours, ASN, ("ipv4",), hold_s=90, bfd=True))
            customer = self.customer(f"bfd{number // circuits}")
            customer["circuits"].append(
                {"name": f"c{vni}", "vni": vni, "switches": [self.leaf.address], "addresses": [f"{ours}/30"]})
            customer["neighbours"].append({"address": theirs, "asn": 65001, "hold_s": 90, "bfd": {"interval_ms": 300}})
        machine.run("echo 1 > /proc/sys/net/ipv6/conf/all/disable_ipv6; ip -batch -", stdin="".join(commands))
        machine.run("sh", stdin="".join(f"ethtool -K eth{vni} tx off\n" for vni in vnis))
        router = Bird(machine)
        router.serve(65001, sessions, {})
        return router

    def apply(self):
        core = {"vni": CORE_VNI, "switches": [self.leaf.address], "subnet": "100.64.0.0/16",
                "sandbox_addresses": "100.64.128.0/17", "gateways": [REFLECTOR], "remote_subnets": ["0.0.0.0/0"]}
        self.site.apply({"site": {"name": "interop", "asn": ASN, "core": core, "evpn": self.evpn} | self.site_config,
                         "customers": [sharing_targets(each) for each in self.customers.values()]})

    def start_as_in_guide(self):
        self.leaf.start(from_guide("frr", self.leaf))
        self.apply()

    def problems(self):
        return {problem["kind"]: problem["message"] for problem in json.loads(
            self.site.perch("status --json", check=False))["problems"]}

    def wait_until_protected(self, within_s=60):
        def check():
            assert not {"evpn_session_down", "path_lost", "switch_silent"} & self.problems().keys()
            for each in self.site.json("get customers")["customers"]:
                assert each["protected_as_site_allows"] and "move" not in each, each
                assert each["established"] == each["sessions"], each

        eventually(check, within_s)
