import base64
import json
import signal

from world import eventually

from .router import Route, Router, sandbox_mark

ESTABLISHED = 6
AS_PATH, NEXT_HOP, MED, LOCAL_PREF, COMMUNITIES, MP_REACH, EXTENDED, LARGE = 2, 3, 4, 5, 8, 14, 16, 32
MPLS_IN_UDP = 13


def parse_extended(community):
    if community["type"] <= 2 and community["subtype"] in (2, 3):
        return f"{('target', 'origin')[community['subtype'] - 2]}:{community['value']}"
    return f"{community['type']:#x}:{community.get('value')}"  # the other seven bytes of an unknown one, in base64


def is_tenant_mark(community):
    return community.startswith("0xc0:") and base64.b64decode(community[5:])[0] in (0x51, 0x52)


def parse_path(path):
    attributes = {attribute["type"]: attribute for attribute in path["attrs"]}

    def value(kind, key, default=None):
        return attributes.get(kind, {}).get(key) or default

    communities = [f"{number >> 16}:{number & 0xffff}" for number in value(COMMUNITIES, "communities", [])]
    communities += [parse_extended(c) for c in value(EXTENDED, "value", [])
                    if "rd" not in path["nlri"] or c.get("tunnel_type") != MPLS_IN_UDP]
    communities += [f"{c['ASN']}:{c['LocalData1']}:{c['LocalData2']}" for c in value(LARGE, "value", [])]
    nlri, next_hop = path["nlri"], value(NEXT_HOP, "nexthop") or value(MP_REACH, "nexthop")
    if "rd" in nlri:
        communities = [each for each in communities if not is_tenant_mark(each)]
        mark = sandbox_mark(next_hop)
        communities = set(communities) - {f"{mark[0]:#x}:{base64.b64encode(mark[1:]).decode()}"}
    return Route(nlri["prefix"], tuple(asn for segment in value(AS_PATH, "as_paths", []) for asn in segment["asns"]),
                 frozenset(communities), value(MED, "metric"), value(LOCAL_PREF, "value"), next_hop,
                 "{admin}:{assigned}".format(**nlri["rd"]) if "rd" in nlri else None, nlri.get("labels", [None])[0])


class Gobgp(Router):
    name = "gobgp"
    lacks = {"bfd", "asking_for_refresh", "reflecting_own_as"}

    def customer_config(self):
        config = f'[global]\nconfig = {{as = {self.asn}, router-id = "{self.machine.address}"}}\n'
        # Left to itself, it gives its IPv4 address as the next hop of IPv6 routes on an IPv4 session.
        config += f"""[global.apply-policy.config]
export-policy-list = ["next-hop"]
default-export-policy = "accept-route"
[[policy-definitions]]
name = "next-hop"
[[policy-definitions.statements]]
conditions.bgp-conditions.afi-safi-in-list = ["ipv6-unicast"]
actions.bgp-actions.set-next-hop = "{self.next_hops['ipv6']}"
"""
        for session in self.sessions:
            long_lived = str(bool(session.long_lived_s)).lower()
            config += f"""[[neighbors]]
config = {{neighbor-address = "{session.address}", peer-as = {session.asn}, auth-password = "{session.password or ''}"}}
timers.config = {{hold-time = {session.hold_s}, keepalive-interval = {session.hold_s // 3}}}
ttl-security.config = {{enabled = {str(session.ttl_security).lower()}, ttl-min = 255}}
[neighbors.graceful-restart.config]
enabled = true
notification-enabled = true
restart-time = {session.restart_s}
long-lived-enabled = {long_lived}
"""
            for family in session.families:
                config += f"""[[neighbors.afi-safis]]
config = {{afi-safi-name = "{family}-unicast"}}
mp-graceful-restart.config = {{enabled = true}}
long-lived-graceful-restart.config = {{enabled = {long_lived}, restart-time = {session.long_lived_s or 0}}}
"""
        return config

    def launch(self, restarted):
        return [self.machine.start("gobgpd", "gobgpd -p -t toml -f config --pprof-disable" + " -r" * restarted)]

    def start(self, restarted=False):
        super().start(restarted)
        self.announce(*self.announced.values())

    def reload(self):
        self.processes[0].signal(signal.SIGHUP)

    def reflect(self, config):
        if not self.processes:
            return super().reflect(config)
        before = self._filters()
        is_new = config != (self.machine.folder / "config").read_text()
        super().reflect(config)
        eventually(lambda: not is_new or self._filters() != before)
        self.run("gobgp neighbor all softresetout")

    def _filters(self):
        return self.run("gobgp policy ext-community")

    def announce(self, *routes):
        for route in routes:
            self.announced[route.prefix] = route
            options = {"aspath": map(str, route.as_path), "community": route.communities_of("standard"),
                       "large-community": route.communities_of("large"),
                       "med": [str(route.med)] * (route.med is not None)}
            words = [f"{name} {value}" for name, values in options.items() if (value := ",".join(values))]
            words += [c.replace("target:", "rt ") for c in route.communities_of("extended")]
            self.run(f"gobgp global rib add -a {route.family} {route.prefix} origin igp {' '.join(words)}")

    def withdraw(self, *prefixes):
        for route in map(self.announced.pop, prefixes):
            self.run(f"gobgp global rib del -a {route.family} {route.prefix}")

    def routes(self):
        tables = [json.loads(self.run(f"gobgp -j global rib -a {family}"))
                  for family in ("ipv4", "ipv6", "vpnv4", "vpnv6")]
        return [parse_path(path) for table in tables for paths in table.values() for path in paths
                if "neighbor-ip" in path]

    def _neighbours(self):
        return {peer["conf"]["neighbor_address"]: peer["state"] for peer in json.loads(self.run("gobgp -j neighbor"))}

    def established(self):
        return {peer for peer, state in self._neighbours().items() if state["session_state"] == ESTABLISHED}

    def describe(self, peer):
        log = (self.machine.folder / "gobgpd.log").read_text()
        return self.run(f"gobgp neighbor {peer}") + log

    def updates_from(self, peer):
        return self._neighbours()[peer]["messages"]["received"].get("update", 0)
