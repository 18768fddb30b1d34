"""Who is there and what they announce: all that the recorder and the checker both know.

Every customer uses the same addresses for its circuits and its traffic, so that a packet which strays into another
customer's network is delivered there and seen. Their bulk and churned routes differ, so that a stray route is seen too.
"""

import struct
from dataclasses import dataclass
from ipaddress import IPv4Address

PROVIDER_AS, BIRD_AS, FRR_AS = 64500, 65001, 65002
CORE_VNI = 100
REFLECTORS = {"bird": "100.64.0.1", "frr": "100.64.0.2"}
FAR_PE = "100.64.0.9"

CONTROLLERS = [f"controller-{n}" for n in range(3)]
IO_NODES = [f"io-{n}" for n in range(3)]
HOSTS = [f"host-{n}" for n in range(5)]
NODES = CONTROLLERS + IO_NODES + HOSTS
SWITCH = "switch"
ADDRESS = {name: f"192.0.2.{n + 1}" for n, name in enumerate(NODES)} | {SWITCH: "192.0.2.200"}

# Each customer's three places: behind its BIRD router, behind its FRR router, and across the backbone.
PLACES = ["bird", "frr", "far"]
FIXED_ROUTES = {"bird": {"10.1.0.0/24", "2001:db8:a::/48"}, "frr": {"10.2.0.0/24", "2001:db8:b::/48"},
                "far": {"10.3.0.0/24"}}
FLOWS = [("bird", "frr", "10.2.0.1"), ("frr", "bird", "2001:db8:a::1"), ("bird", "far", "10.3.0.1"),
         ("far", "frr", "10.2.0.1")]

# A line of packets.bin: what happened, the time, the customer and place where it did; then the packet's own customer,
# flow and number.
PACKET = struct.Struct("<BdBBBBI")
SENT, RECEIVED, DAMAGED = range(3)


@dataclass(frozen=True)
class Customer:
    index: int
    bulk: int
    hold_s: int = 9
    md5: bool = False

    @property
    def name(self):
        return f"routed-{self.index}"

    @property
    def target(self):
        return 1000 + self.index

    @property
    def far_label(self):
        return 5000 + self.index

    def vni(self, place):
        return 1000 + 10 * self.index + PLACES.index(place)

    def bulk_routes(self):
        return [f"{11 + self.index}.{n >> 8}.{n & 255}.0/24" for n in range(self.bulk)]

    def churned_route(self, number):
        return f"172.{16 + self.index}.{number >> 8}.{number & 255}/32"

    def steady_routes(self, place):
        return FIXED_ROUTES[place] | set(self.bulk_routes() if place == "bird" else [])


CUSTOMERS = [Customer(0, 50), Customer(1, 500, md5=True), Customer(2, 20000), Customer(3, 50, hold_s=3)]

# A config change writes a number that is never used again, as a static route that routers and reflectors can see.
FIRST_MARKER = IPv4Address("198.18.0.0")


def marker(value):
    return f"{FIRST_MARKER + value}/32"


def marker_value(prefix):
    """The number that a prefix stands for, or None if it is no marker."""
    return int(IPv4Address(prefix.split("/")[0])) - int(FIRST_MARKER) if prefix.startswith("198.") else None
