"""The world outside Perch, for one edge's customers. The machine is their VXLAN switch, and each router a namespace.

Every edge, and the lab, has reflectors at the site's same addresses. Each answers only its own sandboxes.
"""

from pathlib import Path

from .. import plan
from . import crowd, routers
from .chores import insist
from .leaf import Leaf
from .machines import Firewall, Namespace, inside, own_the_list_of_namespaces, run, start
from .traffic import UNROUTED_SOURCE


class World:
    def __init__(self, part, site, identities):
        own_the_list_of_namespaces()
        self._part, self._site, self.identities = part, site, identities
        self._daemons, self._birds = {}, {}
        self._stormy = self._stormy_routers = None
        self._leaf = Leaf(part) if part.kit.with_evpn else None
        self._core = Namespace("core")
        self._add_circuit(self._core, site["core"]["vni"], 9000)
        self._core.ip("link add bridge up mtu 9000 type bridge", "link set wire master bridge")

    def _start(self, machine, *command, **options):
        process = start(self._part.out / f"{machine.name}.log", *machine.enter, *command, **options)
        self._part.cleanup.callback(process.wait)
        self._part.cleanup.callback(process.terminate if command[0] == "dumpcap" else process.kill)
        return process

    def _capture(self, machine):
        file = self._part.out / f"{machine.name}.pcap"
        self._start(machine, "dumpcap", "-q", "-P", "-B", "16", "-i", "wire", "-w", file,
                    "-f", f"ip and tcp and not net {crowd.ADDRESSES}")
        insist(file.exists, 60, file.name)

    def _add_circuit(self, machine, vni, mtu, device="wire"):
        layout = self._part.layout
        if self._leaf:
            self._leaf.plug(machine, device, vni, mtu)
        else:
            run("ip", "link", "add", device, "netns", machine.name, "mtu", str(mtu), "type", "vxlan", "id", str(vni),
                "dstport", "4789", "local", layout.address[self._part.name])
            for name in layout.io_nodes:
                machine.run("bridge", "fdb", "append", "00:00:00:00:00:00", "dev", device, "dst", layout.address[name])
        machine.run("ethtool", "-K", device, "tx", "off")
        machine.ip(f"link set {device} up")

    def _add_to_core(self, name, address):
        machine, length = Namespace(name), self._site["core"]["subnet"].split("/")[1]
        with inside(name):
            Path("/proc/sys/net/ipv4/ip_forward").write_text("1")  # the reflectors are the gateways too
            Path("/proc/sys/net/ipv4/conf/all/rp_filter").write_text("1")  # no answer to ARP from where it has no route
            for devices in "all", "default":
                Path(f"/proc/sys/net/ipv4/conf/{devices}/send_redirects").write_text("0")
        core = self._site["core"]
        known = [core["subnet"]] if self._part.kit.with_borders else [
            plan.FAR_PE, *core["gateways"], *(each["address"] for each in self.identities.values())]
        self._core.ip(f"link add {name} up mtu 9000 master bridge type veth peer wire mtu 9000 netns {name}")
        machine.run("ethtool", "-K", "wire", "tx", "off")
        machine.ip("link set wire up")
        if name in plan.REFLECTORS:  # before it forwards a sandbox's first segment to a border
            self._capture(machine)
        machine.ip(f"address add {address}/{length} dev wire noprefixroute",
                   *(f"route add {other} dev wire" for other in known if other != address))
        return machine

    def add_backbone(self, customers):
        self._add_to_core("far", plan.FAR_PE)
        for name, address in zip(plan.REFLECTORS, self._site["core"]["gateways"]):
            machine, kind = self._add_to_core(name, address), name.split("-")[1]
            config = insist(lambda: self._part.api.perch("reflector-config", kind, "--reflector", address).stdout, 60, name)
            if kind == "bird":
                self._add_daemon(routers.Bird, machine, config + routers.far_routes(customers))
            else:
                self._add_daemon(routers.Frr, machine, config)

    def _add_daemon(self, daemon, machine, config):
        if machine.name not in plan.REFLECTORS:
            self._capture(machine)
        self._daemons[machine.name] = daemon(machine, self._start, self._part.scratch, config)
        return self._daemons[machine.name]

    def add_customer(self, customer):
        bird = self._add_router(customer, "bird", ["10.66.0.1", customer.bulk_address, UNROUTED_SOURCE])
        self._add_daemon(routers.Bird, bird, routers.bird_config(customer, self._site["asn"]))
        self._birds[customer] = bird
        bird.ip(f"route add local 172.{16 + customer.index}.0.0/16 dev lo")  # for probes of the routes that it has withdrawn
        self._add_daemon(routers.Frr, self._add_router(customer, "frr", [plan.DENIED_ADDRESS, plan.PARTLY_DENIED_ADDRESS]),
                         routers.frr_config(customer, self._site["asn"]))

    def add_guest(self):
        return [self._add_daemon(routers.Bird, self._add_router(plan.GUEST, place), routers.guest_config(place, self._site["asn"]))
                for place in plan.ROUTER_ADDRESS]

    def add_crowd(self):
        birds = []
        for side in crowd.SIDES:
            machine = Namespace(f"crowd-{side}")
            for pair in range(crowd.PAIRS):
                self._add_circuit(machine, crowd.vni(side, pair), 1500, f"wire{pair}")
                machine.ip(f"address add {crowd.address(side, pair, 2)}/30 dev wire{pair}",
                           f"route add {crowd.address(1 - side, pair, 0)}/30 via {crowd.address(side, pair, 1)}")
            birds.append(routers.Bird(machine, self._start, self._part.scratch, crowd.bird_config(side, self._site["asn"])))
        return birds

    def start_stormy(self, *command, **options):
        if not self._stormy:
            self._stormy = Namespace(plan.STORMY.name)
            self._add_circuit(self._stormy, plan.STORMY.vni("bird"), 1500)
            self._stormy.ip(*(f"address add {address}/24 dev wire" for address in plan.STORMY_ROUTERS))
        else:
            self._stormy_routers.kill()
        self._stormy_routers = self._start(self._stormy, *command, **options)
        return self._stormy_routers

    def _add_router(self, customer, place, baits=()):
        """It has the addresses of forbidden packets too, so that one which gets through is received."""
        machine, number = Namespace(f"{place}-{customer.index}"), plan.NUMBER[place]
        hosts = f"10.{number}.0.1", f"2001:db8:{'a' if place == 'bird' else 'b'}::1"
        self._add_circuit(machine, customer.vni(place), 1500)
        machine.ip(f"address add 10.0.{number}.2/30 dev wire", f"address add 2001:db8:{number}::2/64 dev wire nodad",
                   *(f"address add {address} dev lo" for address in (*hosts, *baits)),
                   f"route add default via 10.0.{number}.1", f"route add default via 2001:db8:{number}::1")
        return machine

    def churn(self, customer, announced, withdrawn):
        with inside(self._birds[customer].name):
            deleting = f"address delete {withdrawn} dev lo\n" if withdrawn else ""
            run("ip", "-batch", "-", text=f"address add {announced} dev lo\n{deleting}")

    def firewall_of(self, daemon):
        return Firewall("world", self._daemons[daemon].machine.run)

    def reflectors_have_started(self):
        return not self._daemons["reflector-frr"].is_delaying_updates()

    def glance_at(self, reflector):
        """One steady route of each customer, if it has it; and at BIRD, those that come and go."""
        if reflector == "reflector-bird":
            return self._daemons[reflector].routes(["perch4"], "&& (net.len = 32 || net.ip = 10.1.0.0)")
        found = self._daemons[reflector].show("ipv4 vpn 10.1.0.0/24")
        return [f"{rd} 10.1.0.0/24" for rd, route in found.items() if isinstance(route, dict)]

    def tables(self):
        """What each daemon holds, by customer."""
        backbone = {"reflector-bird": self._daemons["reflector-bird"].routes(["perch4", "perch6"]),
                    "reflector-frr": self._daemons["reflector-frr"].vpn_routes()}
        return {each.name: {"bird": self._daemons[f"bird-{each.index}"].routes(["master4", "master6"]),
                            "frr": self._daemons[f"frr-{each.index}"].routes()} |
                {name: [prefix for rd, prefix in map(str.split, routes) if rd == self.identities[each.name]["rd"]]
                 for name, routes in backbone.items()} for each in self._birds}
