"""Who is there and what they announce: all that the recorder and the checker both know.

Every customer uses the same addresses for its circuits and its traffic, so that a packet which strays into another
customer's network is delivered there and seen. Their bulk and churned routes differ, so that a stray route is seen too.
"""

from dataclasses import dataclass
from ipaddress import IPv4Address

BIRD_AS, FRR_AS = 65001, 65002
AUDIT_AS = 65099  # in route targets, tags and prepends
FEWEST_MACHINES, FIVE_CONTROLLERS_FROM, LARGE_FROM = 15, 17, 24
IN_RACKS, RACKS = 19, 5  # just so many machines make racks of one controller, I/O node and host each
FABRIC_PORT, ETCD_PORT, API_PORT, METRICS_PORT, VXLAN_PORT = 7400, 7479, 7480, 7481, 4789
PASSWORD = "md5-of-the-audit"
FIRST_VNI = 16_000_000  # of the customers' circuits
DATA_PPS = 3000  # each customer's limit

# Each customer's three places: behind its BIRD router, behind its FRR router, and across the backbone.
PLACES = ["bird", "frr", "far"]
NUMBER = {"bird": 1, "frr": 2}  # in the addresses of a circuit, and of what lies behind it
ROUTER_AS = {"bird": BIRD_AS, "frr": FRR_AS}
ROUTER_ADDRESS = {"bird": "10.0.1.2", "frr": "10.0.2.2"}
SANDBOX_ADDRESS = {"bird": "10.0.1.1", "frr": "10.0.2.1"}
FAR_PE = "100.64.0.9"
REFLECTORS = ["reflector-bird", "reflector-frr"]

# What BIRD announces to try the policies in recorder/documents.py.
TAGGED, NOT_EXPORTED = "10.1.1.0/24", "10.1.2.0/24"
REJECTED = {"community": "10.64.0.0/24", "path": "10.65.0.0/24", "prefix": "10.66.0.0/24"}
FIXED_ROUTES = {"bird": {"10.1.0.0/24", "2001:db8:a::/48", TAGGED, NOT_EXPORTED},
                "frr": {"10.2.0.0/24", "2001:db8:b::/48"}, "far": {"10.3.0.0/24"}}

FLOWS = [("bird", "frr", "10.2.0.1"), ("frr", "bird", "2001:db8:a::1"), ("bird", "far", "10.3.0.1"),
         ("far", "frr", "10.2.0.1")]
# Packets that must arrive nowhere. They are numbered as flows, after the real ones.
FORBIDDEN = ["denied by an ACL", "with a source that fails uRPF", "to a route that a policy rejected",
             "to another customer's route", "under another's label, to that sandbox, from a circuit",
             "under another's label, to its own sandbox, from a circuit", "under another's label, from the backbone",
             "as labelled Ethernet, from a router on the core that is no ASBR",
             "from a switch that is not the circuit's"]
DENIED_ADDRESS, PARTLY_DENIED_ADDRESS = "10.2.0.66", "10.2.0.67"

# Customers with no routers, which only hold a number.
SHARED = ["audit-shared-0", "audit-shared-1"]  # written by several clients at once
PAIR = ["audit-pair-0", "audit-pair-1"]  # always written together
BY_COMMAND = "audit-by-command"  # written with `perch apply`, which repeats requests by itself
PAPER = SHARED + PAIR + [BY_COMMAND]
ON_TRIAL = "on-trial"  # written with changes that await confirmation
EXPENDABLE = "expendable"  # never read, and written even while writes may be lost with most of the disks
LATE = "late"  # written with requests that were given up, and arrive after the next
LONG_GONE = "long-gone"  # deleted at the start
CONFIRM_WITHIN_S = 1
ENDINGS = ["lapse", "confirm", "rollback"]


@dataclass(frozen=True)
class Customer:
    index: int
    bulk: int
    hold_s: int = 9
    md5: bool = False

    @property
    def name(self):
        return f"audit-{self.index}"

    @property
    def target(self):
        return 1000 + self.index

    @property
    def far_label(self):
        return 5000 + self.index

    @property
    def rival(self):
        """The one into whose network it tries to get. They share an edge."""
        return CUSTOMERS[self.index ^ 1]

    @property
    def bulk_address(self):
        return f"{11 + self.index}.0.0.1"

    def vni(self, place):
        return FIRST_VNI + 10 * self.index + PLACES.index(place)

    def bulk_routes(self):
        return [f"{11 + self.index}.{n >> 8}.{n & 255}.0/24" for n in range(self.bulk)]

    def churned_route(self, number):
        return f"172.{16 + self.index}.{number >> 8}.{number & 255}/32"

    def routes_for(self, peer):
        """What that router or reflector should always hold."""
        place = peer if peer in PLACES else "far"
        routes = set().union(*(FIXED_ROUTES[other] for other in PLACES if other != place))
        return (routes | set(self.bulk_routes() if place != "bird" else [])) - ({NOT_EXPORTED} if place == "frr" else set())


class Stormy(Customer):
    name = "stormy"  # not one of those that must have their sessions for the site to be well


class Border(Customer):
    @property
    def name(self):
        return f"border:{'ab'[self.index]}"

    @property
    def address(self):
        return f"100.64.255.{253 + self.index}"


# Each is the client of one reflector, so that what either does wrong is seen.
BORDERS = BORDER_A, BORDER_B = Border(0, 0), Border(1, 0)
BORDER_NAMES = [each.name for each in BORDERS]
BORDER_OF = dict(zip(REFLECTORS + BORDER_NAMES, 2 * BORDERS))  # which of them has a part in a session with that peer

CUSTOMERS = [Customer(0, 50), Customer(1, 500, md5=True), Customer(2, 20000), Customer(3, 50, hold_s=3),
             Customer(4, 5000), Customer(5, 50, md5=True), Customer(6, 500), Customer(7, 50, hold_s=3)]

# One more comes and goes, at the first edge. BIRD plays both its routers, and the one in FRR's place misbehaves.
GUEST = Customer(8, 0, hold_s=30)
GUEST_ROUTE_LIMIT = 100
GUEST_MEMORY_MB = 1
MISDEEDS = ["max_prefix", "silent_bfd", "route_limit", "memory_limit"]
GUEST_STEP_S = 3  # for a misdeed or a deletion to have its effect

# And one is there only for a storm of updates, with all its routers on one circuit.
STORMY = Stormy(9, 0, hold_s=90)
STORMY_SANDBOX = "10.0.1.1"
STORMY_ROUTERS = {f"10.0.1.{2 + n}": BIRD_AS + n for n in range(14)}


class Layout:
    """What each machine is, by its place in the list of addresses.

    An edge is all the world outside Perch for some customers: switch, routers, reflectors and hosts. So one clock times
    all that a customer sees. The operator watches the site and plays API clients. The lab's machines supply load.
    """

    def __init__(self, addresses):
        large = len(addresses) >= LARGE_FROM
        others = dict(zip(("io", "edge", "lab"), (4, 4, 3) if large else (3, 1, 2)),
                      controller=5 if len(addresses) >= FIVE_CONTROLLERS_FROM else 3)
        others |= {"io": RACKS} if len(addresses) == IN_RACKS else {}
        counts = others | {"host": len(addresses) - sum(others.values()) - 1}
        self.controllers, self.io_nodes, self.hosts, self.edges, self.labs = (
            [f"{role}-{n}" for n in range(counts[role])] for role in ("controller", "io", "host", "edge", "lab"))
        self.forwarders = self.io_nodes + self.hosts
        self.nodes = self.controllers + self.forwarders
        self.machines = self.nodes + self.edges + ["operator"] + self.labs
        self.address = dict(zip(self.machines, addresses))
        self.customers = CUSTOMERS[:8 if large else 4]
        self.large = large
        self.rack = {name: f"rack-{name[-1]}" for name in self.nodes if len(addresses) == IN_RACKS}

    def edge_of(self, customer):
        return self.edges[0 if customer in (GUEST, STORMY) else customer.index * len(self.edges) // len(self.customers)]

    def customers_at(self, edge):
        return [each for each in self.customers if self.edge_of(each) == edge]


def links_between(side, others):
    return [(a, b) for a in side for b in others if b not in side]


def both_ways(side, others):
    links = links_between(side, others)
    return links + [(b, a) for a, b in links]


# A config change writes a number that is never used again. Routers and reflectors see it as a static route, and as a
# community that the export policies put on TAGGED.
FIRST_MARKER = IPv4Address("198.18.0.0")


def marker(value):
    return f"{FIRST_MARKER + value}/32"


def denied_port(value):
    """The highest source port that this change and all later ones keep from PARTLY_DENIED_ADDRESS."""
    return min(1 + value // 2, 65535)


def marker_value(prefix):
    """The number that a prefix stands for, or None if it is no marker."""
    return int(IPv4Address(prefix.split("/")[0])) - int(FIRST_MARKER) if prefix.startswith("198.") else None
