import json

from .router import Route, Router

FAMILIES = {"ipv4": "IPv4", "ipv6": "IPv6"}
MPLS_IN_UDP = "[12] 0xd"
SANDBOX_MARK = "[80] 0xc050000000000000"  # it blanks the value
TENANT_MARK = ("[81] 0xc051", "[82] 0xc052")
WELL_KNOWN = {"GRACEFUL_SHUTDOWN": "65535:0", "BLACKHOLE": "65535:666", "NO_EXPORT": "65535:65281",
              "NO_ADVERTISE": "65535:65282"}


def network(route):
    assert not route.as_path, "it cannot make up a path"
    settings = [f"community {community}" for community in route.communities_of("standard")]
    settings += [f"large-community {community}" for community in route.communities_of("large")]
    settings += ["ext-community " + community.replace("target:", "rt ").replace("origin:", "soo ")
                 for community in route.communities_of("extended")]
    settings += [f"med {route.med}"] * (route.med is not None)
    return f"network {route.prefix}" + f" set {{ {', '.join(settings)} }}" * bool(settings) + "\n"


def parse_path(path):
    communities = [WELL_KNOWN.get(word, word) for word in path.get("communities", [])]
    communities += path.get("large_communities", [])
    communities += [c.replace("rt ", "target:").replace("soo ", "origin:")
                    for c in path.get("extended_communities", [])]
    *rd, prefix = path["prefix"].removeprefix("rd ").split()
    if rd and SANDBOX_MARK in communities:
        communities.remove(SANDBOX_MARK)
        communities = [each for each in communities if not each.startswith(TENANT_MARK)]
        communities.remove(MPLS_IN_UDP)
    return Route(prefix, tuple(map(int, path["aspath"].split())), frozenset(communities), path["metric"] or None,
                 path["localpref"], path["exit_nexthop"].removeprefix("::ffff:"), rd[0] if rd else None)


class Openbgpd(Router):
    name = "openbgpd"
    lacks = {"rt_constraint", "restart", "n_bit", "llgr", "bfd", "vpn_withdrawals", "answering_vpn_refresh"}
    needs_root = True  # it changes user

    def customer_config(self):
        config = f"AS {self.asn}\nrouter-id {self.machine.address}\nfib-update no\nconnect-retry 2\n"
        config += "".join(map(network, self.announced.values()))
        for session in self.sessions:
            lines = [f"remote-as {session.asn}", f"holdtime {session.hold_s}"]
            lines += [f"announce {word} {'unicast' if family in session.families else 'none'}"
                      for family, word in FAMILIES.items()]
            lines += [f'tcp md5sig password "{session.password}"'] * bool(session.password)
            lines += ["ttl-security yes"] * session.ttl_security
            config += f"neighbor {session.address} {{\n" + "".join(f"  {line}\n" for line in lines) + "}\n"
        return config + "allow from any\nallow to any\n"

    def serve(self, asn, sessions, next_hops, *more, **options):
        # On an IPv4 session it gives IPv6 routes the first address of `lo` as their next hop, whatever its filters set.
        self.run(f"ip address del ::1/128 dev lo; ip address add {next_hops['ipv6']}/128 dev lo")
        super().serve(asn, sessions, next_hops, *more, **options)

    def _write(self, config):
        super()._write(config + f'socket "/run/{self.machine.name}.ctl"\n')

    def launch(self, restarted):
        self.run("mkdir -p /run/openbgpd")
        return [self.machine.start("bgpd", "bgpd -dv -f config")]

    def ask(self, command):
        return self.run(f"bgpctl -s /run/{self.machine.name}.ctl {command}")

    def reload(self):
        self.ask("reload")

    def routes(self):
        paths = json.loads(self.ask("-j show rib detail")).get("rib", [])
        return [parse_path(path) for path in paths if not path.get("announced")]

    def _neighbours(self):
        return {peer["remote_addr"]: peer for peer in json.loads(self.ask("-j show neighbor")).get("neighbors", [])}

    def established(self):
        return {peer for peer, state in self._neighbours().items() if state["state"] == "Established"}

    def describe(self, peer):
        return self.ask(f"show neighbor {peer}")

    def updates_from(self, peer):
        return self._neighbours()[peer]["stats"]["message"]["received"]["updates"]

    def refresh(self, peer):
        self.ask(f"neighbor {peer} refresh")
