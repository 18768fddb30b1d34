"""The world outside Perch: a Linux VXLAN switch, and BIRD and FRR as customers' routers and as reflectors."""

import json
import socket
import subprocess

from .. import plan
from .documents import PASSWORD
from .machines import Machine, run


class Switch(Machine):
    def __init__(self, logs):
        super().__init__(plan.SWITCH, logs)
        self.plug_in(plan.ADDRESS[plan.SWITCH])
        self.ip("link add core up mtu 9000 type bridge")
        self._add_circuit("core-vxlan", plan.CORE_VNI, 9000)
        self.ip("link set core-vxlan up master core")

    def attach_to_circuit(self, machine, vni):
        self._add_circuit("wire", vni, 1500)
        self.ip(f"link set wire netns {machine.name}")
        self._flood(machine, "wire")
        machine.ip("link set wire up")

    def attach_to_core(self, machine, address):
        self.ip(f"link add {machine.name} up mtu 9000 master core type veth peer wire mtu 9000 netns {machine.name}")
        machine.run("ethtool", "-K", "wire", "tx", "off")
        machine.ip(f"address add {address}/16 dev wire", "link set wire up")

    def _add_circuit(self, device, vni, mtu):
        self.ip(f"link add {device} mtu {mtu} type vxlan id {vni} dstport 4789 local {plan.ADDRESS[plan.SWITCH]}")
        self.run("ethtool", "-K", device, "tx", "off")
        if vni == plan.CORE_VNI:
            self._flood(self, device)

    @staticmethod
    def _flood(machine, device):
        for name in plan.IO_NODES:
            machine.run("bridge", "fdb", "append", "00:00:00:00:00:00", "dev", device, "dst", plan.ADDRESS[name])


class Bird:
    def __init__(self, machine, scratch, config):
        self._socket = scratch / f"{machine.name}.socket"
        file = scratch / f"{machine.name}.conf"
        file.write_text("log stderr all;\n" + config)
        machine.start("bird", "-f", "-c", file, "-s", self._socket)

    def routes(self, tables, condition=""):
        """The prefixes that it has from BGP; in a VPN table, each behind its RD."""
        lines = [line for table in tables for line in
                 run("birdc", "-s", self._socket, f"show route table {table} where source = RTS_BGP {condition}").splitlines()]
        return sorted(line.split(" unicast ")[0].split(" unreachable ")[0].strip() for line in lines
                      if "/" in line and line[0].isalnum())


class Frr:
    def __init__(self, machine, scratch, config):
        self._folder = scratch / machine.name
        self._folder.mkdir()
        file = self._folder / "bgpd.conf"
        file.write_text(config)
        machine.start("/usr/lib/frr/bgpd", "--skip_runas", "--no_zebra", "-P", "0", "-f", file, "--log", "stdout",
                      "-i", self._folder / "pid", "--vty_socket", self._folder)

    def show(self, what):
        with socket.socket(socket.AF_UNIX) as vty:
            vty.connect(str(self._folder / "bgpd.vty"))
            vty.sendall(f"show bgp {what} json\0".encode())
            answer = bytearray()
            while answer[-4:-1] != b"\0\0\0":
                answer += vty.recv(1 << 20) or b"\0\0\0\0"
        return json.loads(answer[:-4])

    def routes(self):
        return sorted(prefix for family in ("ipv4", "ipv6") for prefix, paths in
                      self.show(f"{family} unicast")["routes"].items() if any(path["path"] for path in paths))

    def vpn_routes(self):
        return sorted(f"{rd} {prefix}" for family in ("ipv4", "ipv6") for rd, prefixes in
                      self.show(f"{family} vpn").get("routes", {}).get("routeDistinguishers", {}).items()
                      for prefix in prefixes)


def bird_config(customer):
    bulk = "\n".join(f"route {prefix} unreachable {{ bgp_med = {n % 700}; }};"
                     for n, prefix in enumerate(customer.bulk_routes()))
    return f"""router id 10.0.1.2;
        protocol device {{}}
        protocol direct {{ ipv4 {{ import where net ~ 172.16.0.0/12; }}; interface "lo"; }}
        protocol static {{ ipv4; route 10.1.0.0/24 unreachable; {bulk} }}
        protocol static {{ ipv6; route 2001:db8:a::/48 unreachable; }}
        protocol bgp {{
          local 10.0.1.2 as {plan.BIRD_AS}; neighbor 10.0.1.1 as {plan.PROVIDER_AS};
          hold time {customer.hold_s}; error wait time 1, 4; connect delay time 1; connect retry time 2;
          graceful restart on; long lived graceful restart on;
          {f'password "{PASSWORD}";' if customer.md5 else ''}
          ipv4 {{ import all; export where source != RTS_BGP; }};
          ipv6 {{ import all; export where source != RTS_BGP; next hop address 2001:db8:1::2; }};
        }}"""


def frr_config(customer):
    return f"""route-map own permit 10
 set ipv6 next-hop global 2001:db8:2::2
 match as-path own
bgp as-path access-list own permit ^$
router bgp {plan.FRR_AS}
 bgp router-id 10.0.2.2
 no bgp ebgp-requires-policy
 no bgp network import-check
 bgp graceful-restart
 neighbor 10.0.2.1 remote-as {plan.PROVIDER_AS}
 neighbor 10.0.2.1 timers {customer.hold_s // 3} {customer.hold_s}
 neighbor 10.0.2.1 timers connect 2
 address-family ipv4 unicast
  network 10.2.0.0/24
  neighbor 10.0.2.1 route-map own out
 exit-address-family
 address-family ipv6 unicast
  network 2001:db8:b::/48
  neighbor 10.0.2.1 activate
  neighbor 10.0.2.1 route-map own out
 exit-address-family
"""


def far_routes():
    """What the BIRD reflector has heard from a PE across the backbone."""
    routes = "\n".join(f"route 1:{each.index} 10.3.0.0/24 via {plan.FAR_PE} mpls {each.far_label} "
                       f"{{ bgp_ext_community.add((rt, {plan.PROVIDER_AS}, {each.target})); }};" for each in plan.CUSTOMERS)
    return f"protocol static {{ vpn4 {{ table perch4; }}; {routes} }}\n"


class World:
    def __init__(self, logs, scratch):
        self._logs, self._scratch = logs, scratch
        self.switch = Switch(logs)
        self.birds, self.frrs, self.churners = {}, {}, {}

    def add_reflectors(self, configs):
        self.switch.attach_to_core(Machine("far", self._logs), plan.FAR_PE)
        machines = {kind: Machine(f"reflector-{kind}", self._logs) for kind in plan.REFLECTORS}
        for kind, address in plan.REFLECTORS.items():
            self.switch.attach_to_core(machines[kind], address)
        self.bird_reflector = Bird(machines["bird"], self._scratch, configs["bird"] + far_routes())
        self.frr_reflector = Frr(machines["frr"], self._scratch, configs["frr"])

    def add_customer(self, customer):
        machine = self._add_router(customer, "bird", 1, "a")
        self.birds[customer] = Bird(machine, self._scratch, bird_config(customer))
        self.churners[customer] = machine.start("ip", "-batch", "-", stdin=subprocess.PIPE, text=True, bufsize=1).stdin
        self.frrs[customer] = Frr(self._add_router(customer, "frr", 2, "b"), self._scratch, frr_config(customer))

    def _add_router(self, customer, place, number, letter):
        machine = Machine(f"{place}-{customer.index}", self._logs)
        self.switch.attach_to_circuit(machine, customer.vni(place))
        machine.ip(f"address add 10.0.{number}.2/30 dev wire", f"address add 2001:db8:{number}::2/64 dev wire nodad",
                   f"address add 10.{number}.0.1/32 dev lo", f"address add 2001:db8:{letter}::1/128 dev lo",
                   f"route add default via 10.0.{number}.1", f"route add default via 2001:db8:{number}::1")
        return machine

    def glance_at_reflector(self, kind):
        """One steady route of each customer, if it has it; and at BIRD, those that come and go."""
        if kind == "bird":
            return self.bird_reflector.routes(["perch4"], "&& (net.len = 32 || net.ip = 10.1.0.0)")
        found = self.frr_reflector.show("ipv4 vpn 10.1.0.0/24")
        return [f"{rd} 10.1.0.0/24" for rd, route in found.items() if isinstance(route, dict)]

    def tables(self, rds):
        """What each daemon holds, by customer."""
        backbone = {"reflector-bird": self.bird_reflector.routes(["perch4", "perch6"]),
                    "reflector-frr": self.frr_reflector.vpn_routes()}
        return {each.name: {"bird": self.birds[each].routes(["master4", "master6"]), "frr": self.frrs[each].routes()} |
                {name: [route.split()[1] for route in routes if route.split()[0] == rds[each.name]]
                 for name, routes in backbone.items()} for each in plan.CUSTOMERS}
