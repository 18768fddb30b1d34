import re
import struct

from .router import Route, Router, kind_of, sandbox_mark

TENANT_MARK = ("generic:0xc051", "generic:0xc052")
EXTENDED = {"rt": "target", "ro": "origin"}
ATTRIBUTES = {"standard": "bgp_community", "extended": "bgp_ext_community", "large": "bgp_large_community"}


def static_route(route):
    steps = [f"bgp_path.prepend({asn});" for asn in reversed(route.as_path)]
    for community in sorted(route.communities):
        value = community.replace("target", "rt").replace("origin", "ro").replace(":", ",")
        steps.append(f"{ATTRIBUTES[kind_of(community)]}.add(({value}));")
    if route.med is not None:
        steps.append(f"bgp_med = {route.med};")
    return f"route {route.prefix} blackhole {{ {' '.join(steps)} }};\n"


def parse_path(rd, prefix, text):
    attributes = dict(re.findall(r"\tBGP\.(\w+): ?(.*)", text))
    communities = set()
    for value in re.findall(r"\((.*?)\)", " ".join(v for k, v in attributes.items() if k.endswith("community"))):
        first, *rest = value.replace(" ", "").split(",")
        communities.add(":".join([EXTENDED.get(first, first), *rest]))
    next_hop = attributes["next_hop"].split()[0].removeprefix("::ffff:")
    if rd:
        communities.discard("generic:{:#x}:{:#x}".format(*struct.unpack("!II", sandbox_mark(next_hop))))
        communities = {each for each in communities if not each.startswith(TENANT_MARK)}
        communities.discard("generic:0x30c0000:0xd")  # MPLS in UDP

    def number(name):
        return int(attributes[name]) if name in attributes else None

    return Route(prefix, tuple(map(int, attributes["as_path"].split())), frozenset(communities), number("med"),
                 number("local_pref"), next_hop, rd, number("mpls_label_stack"))


class Bird(Router):
    name = "bird"
    lacks = {"rt_constraint", "n_bit"}

    def customer_config(self):
        config = f"router id {self.machine.address};\nlog stderr all;\nprotocol device {{}}\n"
        if any(session.bfd for session in self.sessions):
            interval = min(session.bfd_ms for session in self.sessions)
            config += f'protocol bfd {{ interface "*" {{ interval {interval} ms; multiplier 3; }}; }}\n'
        for family in ("ipv4", "ipv6"):
            routes = "".join(static_route(route) for route in self.announced.values() if route.family == family)
            config += f"protocol static own_{family} {{\n{family};\n{routes}}}\n"
        return config + "".join(map(self._protocol, self.sessions))

    def _protocol(self, session):
        lines = [f"local as {self.asn}", f"neighbor {session.address} as {session.asn}", f"hold time {session.hold_s}",
                 "connect delay time 1", "error wait time 1, 4", "graceful restart on",
                 f"graceful restart time {session.restart_s}"]
        lines += [f'password "{session.password}"'] * bool(session.password)
        lines += ["ttl security on"] * session.ttl_security + ["bfd on"] * session.bfd
        if session.long_lived_s:
            lines += ["long lived graceful restart on", f"long lived stale time {session.long_lived_s}"]
        # A MED crosses an eBGP session only if the export filter sets it.
        export = "filter { if source = RTS_STATIC && defined(bgp_med) then bgp_med = bgp_med; accept; }"
        lines += [f"{family} {{ import all; export {export}; }}" for family in session.families]
        return f"protocol bgp {self._name_for(session.address)} {{\n" + "".join(f"  {l};\n" for l in lines) + "}\n"

    @staticmethod
    def _name_for(peer):
        """As `perch reflector-config` names them."""
        return "perch_" + re.sub(r"\W", "_", peer)

    def launch(self, restarted):
        return [self.machine.start("bird", f"bird -f -c config -s /run/{self.machine.name}.ctl" + " -R" * restarted)]

    def ask(self, command):
        return self.run(f"birdc -s /run/{self.machine.name}.ctl {command}")

    def reload(self):
        self.ask("configure")

    def routes(self):
        routes = []
        shown = self.ask("show route table all all where source = RTS_BGP")
        for rd, prefix, text in re.findall(r"^(?:(\S+) )?(\S+/\d+)( .*\n(?:[ \t].*\n)*)", shown, re.M):
            routes += [parse_path(rd or None, prefix, path) for path in re.split(r"\n +(?=\w+ \[)", text)]
        return routes

    def established(self):
        shown = self.ask("show protocols all")
        return set(re.findall(r"BGP state: +Established\n +Neighbor address: +([^\s%]+)", shown))

    def describe(self, peer):
        return self.ask(f"show protocols all {self._name_for(peer)}")

    def updates_from(self, peer):
        """It counts prefixes, not messages."""
        return sum(map(int, re.findall(r"Import (?:updates|withdraws): +(\d+)", self.describe(peer))))

    def refresh(self, peer):
        self.ask(f"reload in {self._name_for(peer)}")

    def bfd_is_up(self):
        return " Up " in self.ask("show bfd sessions")
