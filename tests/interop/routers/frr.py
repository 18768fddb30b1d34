import json
import re

from world import eventually

from .router import Route, Router, family_of

MPLS_IN_UDP = "ET:13"
SANDBOX_MARK = "UNK:192, 80"  # it shows only the type of a community that it does not know
TENANT_MARK = "UNK:192, 8[12]"
WELL_KNOWN = {"graceful-shutdown": "65535:0", "llgr-stale": "65535:6", "blackhole": "65535:666",
              "no-export": "65535:65281", "no-advertise": "65535:65282"}
# Its daemons insist that their user is in this group. The file is the test's own, as its mounts are.
JOIN_GROUP = "printf 'root:x:0:\\nfrrvty:x:0:root\\n' > /run/group; mount --bind /run/group /etc/group"


def route_map(route):
    settings = {"as-path prepend": map(str, route.as_path), "community": route.communities_of("standard"),
                "large-community": route.communities_of("large"), "metric": [str(route.med)] * (route.med is not None)}
    for kind, word in (("target:", "rt"), ("origin:", "soo")):
        settings[f"extcommunity {word}"] = [c.removeprefix(kind) for c in route.communities if c.startswith(kind)]
    lines = [f" set {name} {value}\n" for name, values in settings.items() if (value := " ".join(values))]
    return f"route-map {map_name(route)} permit 10\n{''.join(lines)}exit\n"


def map_name(route):
    return f"own-{hash(route) % 10**12}"


def parse_path(rd, prefix, path):
    def words(key):
        text = path.get(key, {}).get("string", "")
        text = re.sub(TENANT_MARK, "", text) if rd else text
        return (text.replace(SANDBOX_MARK, "", 1).replace(MPLS_IN_UDP, "", 1) if rd else text).split()

    communities = [WELL_KNOWN.get(word, word) for word in words("community")] + words("largeCommunity")
    communities += [word.replace("RT", "target").replace("SoO", "origin") for word in words("extendedCommunity")]
    next_hop = path["nexthops"][0]["ip"]
    if mapped := re.fullmatch(r"::ffff:(\w+):(\w+)", next_hop):
        next_hop = ".".join(str(byte) for half in mapped.groups() for byte in int(half, 16).to_bytes(2, "big"))
    return Route(prefix, tuple(int(word) for word in words("aspath") if word != "Local"), frozenset(communities),
                 path.get("metric"), path.get("locPrf"), next_hop.removeprefix("::ffff:"), rd, path.get("remoteLabel"))


class Frr(Router):
    name = "frr"
    lacks = {"rt_constraint"}

    def customer_config(self):
        first = self.sessions[0]  # its restart times are the router's, not a session's
        lines = [f"router bgp {self.asn}", f"bgp router-id {self.machine.address}", "no bgp ebgp-requires-policy",
                 "bgp log-neighbor-changes", "no bgp network import-check", "no bgp default ipv4-unicast", "bgp graceful-restart",
                 "bgp graceful-restart preserve-fw-state", f"bgp graceful-restart restart-time {first.restart_s}"]
        lines += [f"bgp long-lived-graceful-restart stale-time {first.long_lived_s}"] * bool(first.long_lived_s)
        for session in self.sessions:
            options = [f"remote-as {session.asn}", f"timers {session.hold_s // 3} {session.hold_s}", "timers connect 2"]
            options += [f"password {session.password}"] * bool(session.password)
            options += ["ttl-security hops 1"] * session.ttl_security + ["bfd", "bfd profile timers"] * session.bfd
            lines += [f"neighbor {session.address} {option}" for option in options]
        for family in ("ipv4", "ipv6"):
            lines.append(f"address-family {family} unicast")
            lines += [f"neighbor {s.address} activate" for s in self.sessions if family in s.families]
            lines += [f"network {r.prefix} route-map {map_name(r)}"
                      for r in self.announced.values() if r.family == family]
            lines.append("exit-address-family")
        return "".join(map(route_map, self.announced.values())) + "\n ".join(lines) + "\nexit\n"

    def _bfd_config(self):
        interval = min((session.bfd_ms for session in self.sessions), default=300)
        path = f"{self._run_folder}/bfdd.conf"
        self.run(f"printf 'bfd\\n profile timers\\n  receive-interval {interval}\\n  transmit-interval {interval}\\n' >{path}")
        return path

    def _start_zebra(self):
        self._run_folder = f"/run/{self.machine.name}"
        self.run(f"mkdir -p {self._run_folder}; touch {self._run_folder}/vtysh.conf; {JOIN_GROUP}")
        zebra = self._start("zebra", "/dev/null")
        eventually(lambda: self.run(f"test -S {self._run_folder}/zebra"))
        return zebra

    def run_only_bfd(self, config):
        """Returns the process of bfdd."""
        self._start_zebra()
        (self.machine.folder / "bfdd.conf").write_text(config)
        return self._start("bfdd", f"$PWD/bfdd.conf --bfdctl {self._run_folder}/bfd")

    def launch(self, restarted):
        zebra = self._start_zebra()
        return [self._start("bfdd", f"{self._bfd_config()} --bfdctl {self._run_folder}/bfd"),
                self._start("bgpd", "$PWD/config"), zebra]

    def _start(self, daemon, config):
        folder = self._run_folder
        return self.machine.start(daemon, f"/usr/lib/frr/{daemon} -u root -g root -P 0 --log stdout -z {folder}/zebra "
                                          f"-i {folder}/{daemon}.pid --vty_socket {folder} -f {config}")

    def _vtysh(self, arguments):
        return self.run(f"vtysh --vty_socket {self._run_folder} --config_dir {self._run_folder} {arguments}")

    def ask(self, *commands):
        return self._vtysh("-d bgpd " + " ".join(f"-c '{command}'" for command in commands))

    def ask_bfd(self, command):
        return self._vtysh(f"-d bfdd -c '{command}'")

    def reload(self):
        self._vtysh("-f config")

    def withdraw(self, *prefixes):
        for route in [self.announced[prefix] for prefix in prefixes]:
            self.ask("configure", "router bgp", f"address-family {route.family} unicast", f"no network {route.prefix}")
        super().withdraw(*prefixes)

    def _show(self, what):
        return json.loads(self.ask(f"show bgp {what}") or "{}")

    def _vpn_prefixes(self):
        return {prefix for family in ("ipv4", "ipv6")
                for table in self._show(f"{family} vpn json").get("routes", {}).get("routeDistinguishers", {}).values()
                for prefix in table}

    def _unicast_routes(self):
        return [parse_path(None, prefix, path) for family in ("ipv4", "ipv6")
                for prefix, paths in self._show(f"{family} unicast json detail").get("routes", {}).items()
                for path in paths if "aspath" in path and not path.get("sourced")]

    def routes(self):
        """It gives the details of VPN routes only one prefix at a time."""
        return self._unicast_routes() + [
            parse_path(rd, prefix, path) for prefix in self._vpn_prefixes()
            for rd, entry in self._show(f"{family_of(prefix)} vpn {prefix} json").items() for path in entry["paths"]]

    def prefixes(self):
        return {route.prefix for route in self._unicast_routes()} | self._vpn_prefixes()

    def _neighbours(self):
        return json.loads(self.ask("show bgp neighbors json"))

    def established(self):
        return {peer for peer, state in self._neighbours().items() if state["bgpState"] == "Established"}

    def describe(self, peer):
        return self.ask(f"show bgp neighbors {peer}")

    def updates_from(self, peer):
        return self._neighbours()[peer]["messageStats"]["updatesRecv"]

    def refresh(self, peer):
        self.ask(f"clear bgp {peer} soft in")

    def bfd_is_up(self):
        return [peer["status"] for peer in json.loads(self._vtysh("-c 'show bfd peers json'"))] == ["up"]
