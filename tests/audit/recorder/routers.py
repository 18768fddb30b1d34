"""BIRD and FRR, as customers' routers and as reflectors."""

import json
import shutil
import socket

from .. import plan
from .machines import run

FRR_BGPD = shutil.which("frr-bgpd") or "/usr/lib/frr/bgpd"  # a kit brings its own


class Bird:
    def __init__(self, machine, start, scratch, config):
        self.machine, self._socket = machine, scratch / f"{machine.name}.socket"
        file = scratch / f"{machine.name}.conf"
        file.write_text("log stderr all;\n" + config)
        start(machine, "bird", "-f", "-c", file, "-s", self._socket)

    def ask(self, command):
        return run("birdc", "-s", self._socket, command)

    def has_bfd(self):
        return " Up " in self.ask("show bfd sessions")

    def routes(self, tables, condition=""):
        """The prefixes that it has from BGP; in a VPN table, each behind its RD."""
        lines = [line for table in tables for line in
                 self.ask(f"show route table {table} where source = RTS_BGP {condition}").splitlines()]
        return sorted(line.split(" unicast ")[0].split(" unreachable ")[0].strip() for line in lines
                      if "/" in line and line[0].isalnum())


class Frr:
    def __init__(self, machine, start, scratch, config):
        self.machine, self._folder = machine, scratch / machine.name
        self._folder.mkdir()
        file = self._folder / "bgpd.conf"
        file.write_text(config)
        start(machine, FRR_BGPD, "--skip_runas", "--no_zebra", "-P", "0", "-f", file, "--log-level", "critical",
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

    def is_delaying_updates(self):
        """It acts on no withdrawal while it waits for the clients that it was configured with, the lab's among them."""
        return self.show("ipv4 vpn summary").get("updateDelayInProgress", False)

    def vpn_routes(self):
        return sorted(f"{rd} {prefix}" for family in ("ipv4", "ipv6") for rd, prefixes in
                      self.show(f"{family} vpn").get("routes", {}).get("routeDistinguishers", {}).items()
                      for prefix in prefixes)


def bird_config(customer, provider_as):
    bulk = "\n".join(f"route {prefix} unreachable {{ bgp_med = {n % 700}; }};"
                     for n, prefix in enumerate(customer.bulk_routes()))
    fixed = " ".join(f"route {prefix} unreachable;"
                     for prefix in ("10.1.0.0/24", plan.TAGGED, plan.NOT_EXPORTED, *plan.REJECTED.values()))
    return f"""router id 10.0.1.2;
        protocol device {{}}
        protocol direct {{ ipv4 {{ import where net ~ 172.16.0.0/12; }}; interface "lo"; }}
        protocol static {{ ipv4; {fixed} {bulk} }}
        protocol static {{ ipv6; route 2001:db8:a::/48 unreachable; }}
        filter own {{
          if source = RTS_BGP then reject;
          if net = {plan.TAGGED} then {{
            bgp_community.add(({plan.BIRD_AS}, 1));
            bgp_ext_community.add((rt, {plan.AUDIT_AS}, {customer.rival.target}));
          }}
          if net = {plan.NOT_EXPORTED} then bgp_community.add((65535, 65281));
          if net = {plan.REJECTED['community']} then bgp_community.add(({plan.BIRD_AS}, 666));
          if net = {plan.REJECTED['path']} then bgp_path.prepend(64999);
          accept;
        }}
        protocol bgp {{
          local 10.0.1.2 as {plan.BIRD_AS}; neighbor 10.0.1.1 as {provider_as};
          hold time {customer.hold_s}; error wait time 1, 4; connect delay time 1; connect retry time 2;
          graceful restart on; long lived graceful restart on;
          {f'password "{plan.PASSWORD}";' if customer.md5 else ''}
          ipv4 {{ import all; export filter own; }};
          ipv6 {{ import all; export where source != RTS_BGP; next hop address 2001:db8:1::2; }};
        }}"""


def guest_config(place, provider_as):
    number = plan.NUMBER[place]
    leaked = " ".join(f"route 10.200.{n}.0/24 unreachable;" for n in range(2 * plan.GUEST_ROUTE_LIMIT))
    # Few routes with long attributes, which go no further than the sandbox (NO_ADVERTISE).
    heavy = " ".join(f"route 10.{201 + (n >> 8)}.{n & 255}.0/24 unreachable {{ weigh({n}); }};" for n in range(1024))
    return f"""router id {plan.ROUTER_ADDRESS[place]};
        function weigh(int n) {{
          bgp_community.add((65535, 65282));
          {" ".join(f"bgp_large_community.add(({plan.AUDIT_AS}, n, {part}));" for part in range(200))}
        }}
        protocol static heavy {{ disabled; ipv4; {heavy} }}
        protocol device {{}}
        protocol bfd {{ interface "wire" {{ interval 300 ms; multiplier 3; }}; }}
        protocol static {{ ipv4; route 10.{number}.0.0/24 unreachable; }}
        protocol static leak {{ disabled; ipv4; {leaked} }}
        protocol bgp {{
          local {plan.ROUTER_ADDRESS[place]} as {plan.ROUTER_AS[place]}; neighbor {plan.SANDBOX_ADDRESS[place]} as {provider_as};
          hold time {plan.GUEST.hold_s}; error wait time 1, 2; connect delay time 1; connect retry time 2;
          graceful restart on; bfd on;
          ipv4 {{ import all; export where source != RTS_BGP; }};
        }}"""


def frr_config(customer, provider_as):
    return f"""route-map own permit 10
 set ipv6 next-hop global 2001:db8:2::2
 match as-path own
bgp as-path access-list own permit ^$
router bgp {plan.FRR_AS}
 bgp router-id 10.0.2.2
 no bgp ebgp-requires-policy
 no bgp network import-check
 bgp graceful-restart
 neighbor 10.0.2.1 remote-as {provider_as}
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


def far_routes(customers):
    """What the BIRD reflector has heard from a PE across the backbone."""
    routes = "\n".join(f"route 1:{each.index} 10.3.0.0/24 via {plan.FAR_PE} mpls {each.far_label} "
                       f"{{ bgp_ext_community.add((rt, {plan.AUDIT_AS}, {each.target})); }};" for each in customers)
    return f"protocol static {{ vpn4 {{ table perch4; }}; {routes} }}\n"
