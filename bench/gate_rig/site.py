"""The site that every router under test is given; load.bpf.cc knows the same numbers.

Each customer has two circuits, and all its routes lead out of the second. Customer 0 has the full table, the next 511
have 50 routes each, and the last joins two Linux hosts.
"""

LOADED = range(512)
HOSTS_CUSTOMER = 512
SWITCH, GATE = "198.18.0.1", "198.18.0.2"
SWITCH_MAC, GATE_MAC, ROUTER_MAC = "02:00:00:00:00:01", "02:00:00:00:00:02", "02:00:00:00:01:01"
SMALL_TABLE = [f"10.{i % 4}.{5 * i}.0/24" for i in range(50)]
SIDES = (0, 1)
TRUNK_VNI = 900  # of every circuit, if they are tagged


def vni_of(customer: int, side: int) -> int:
    return 1000 + 2 * customer + side


def vlans_of(customer: int, side: int) -> tuple[int, int]:
    return 1 + side, 1 + customer


def own_address(customer: int, side: int) -> str:
    return f"172.{16 + customer // 256}.{customer % 256}.{4 * side + 1}"


def router_address(customer: int, side: int) -> str:
    return f"172.{16 + customer // 256}.{customer % 256}.{4 * side + 2}"


def mac_of(customer: int) -> str:
    return f"06:77:00:00:{customer // 256:02x}:{customer % 256:02x}"
