"""What the tests ask of a BGP daemon, in one vocabulary. Each daemon's file translates it."""

from dataclasses import dataclass
from ipaddress import IPv4Address

from world import eventually


@dataclass(frozen=True)
class Route:
    """To announce, `as_path` is what follows the router's own AS. Communities are written as in Perch's config."""

    prefix: str
    as_path: tuple = ()
    communities: frozenset = frozenset()
    med: int = None
    # Only in what a router has learned:
    local_pref: int = None
    next_hop: str = None
    rd: str = None
    label: int = None

    @property
    def family(self):
        return family_of(self.prefix)

    def communities_of(self, kind):
        return sorted(community for community in self.communities if kind_of(community) == kind)


@dataclass
class Session:
    """An eBGP session of a customer's router."""

    address: str
    asn: int
    families: tuple = ("ipv4", "ipv6")
    hold_s: int = 9
    password: str = None
    ttl_security: bool = False
    bfd: bool = False
    bfd_ms: int = 300
    restart_s: int = 60
    long_lived_s: int = None


def family_of(address):
    return "ipv6" if ":" in address else "ipv4"


def sandbox_mark(next_hop):
    """The extended community of src/bgp/sandbox_mark.h. The parsers leave it out of VPN routes, which only reflectors have."""
    return b"\xc0\x50" + IPv4Address(next_hop.removeprefix("::ffff:")).packed + bytes(2)


def kind_of(community):
    if community.startswith(("target:", "origin:")):
        return "extended"
    return "large" if community.count(":") == 2 else "standard"


class Router:
    """One daemon on a machine: a customer's router (`serve`) or a reflector (`reflect`).

    A daemon's class has `name`, `lacks` (features, as the tests name them), and:
      customer_config()   its config file, from `asn`, `sessions`, `next_hops` and `announced`
      launch(restarted)   starts it on the file `config`, and returns its processes
      reload()            makes it read that file again
      routes()            every path that it has learned, in all families
      established()       the addresses of the peers that it says are Established
      describe(peer)      all that it says of one session, as text
      updates_from(peer)  how many UPDATE messages that peer has sent
      refresh(peer)       asks that peer for its routes again
      bfd_is_up()         whether its one BFD session is
    """

    needs_root = False

    def __init__(self, machine):
        self.machine = machine
        self.run = machine.run
        self.sessions = []
        self.announced = {}
        self.processes = []

    def serve(self, asn, sessions, next_hops, routes=(), restarted=False):
        self.asn, self.sessions, self.next_hops = asn, sessions, next_hops
        self.announced = {route.prefix: route for route in routes}
        self._write(self.customer_config())
        self.start(restarted)

    def reflect(self, config):
        self._write(config)
        self.reload() if self.processes else self.start()

    def start(self, restarted=False):
        self.processes = self.launch(restarted)
        eventually(lambda: self.established() is not None)

    def kill(self):
        for process in self.processes:
            process.kill()

    def signal(self, number):
        for process in self.processes:
            process.signal(number)

    def announce(self, *routes):
        self.announced |= {route.prefix: route for route in routes}
        self.reconfigure()

    def withdraw(self, *prefixes):
        for prefix in prefixes:
            del self.announced[prefix]
        self.reconfigure()

    def reconfigure(self):
        self._write(self.customer_config())
        self.reload()

    def prefixes(self):
        return {route.prefix for route in self.routes()}

    def route(self, prefix):
        found = [route for route in self.routes() if route.prefix == prefix]
        assert len(found) == 1, f"{self.machine.name} has {len(found)} paths to {prefix}"
        return found[0]

    def connections(self):
        """Its BGP connections as the kernel has them. No session is reset without a change of these."""
        lines = self.run("ss -Htn state established '( sport = 179 or dport = 179 )'").splitlines()
        return {tuple(line.split()[2:4]) for line in lines}

    def has_sent_all(self):
        lines = self.run("ss -Htn state established '( sport = 179 or dport = 179 )'").splitlines()
        return all(line.split()[1] == "0" for line in lines)

    def _write(self, config):
        (self.machine.folder / "config").write_text(config)
