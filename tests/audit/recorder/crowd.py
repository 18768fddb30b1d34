"""The load of a site with borders: VPNs of two customers each, whose routes cross the borders. Nobody judges them.

The lab cannot supply it, as a border would reach both its gateways and the edge's at the same addresses.
"""

import time

from .. import plan
from . import traffic

SIDES = 0, 1
PAIRS, ROUTES, BLINKING = 10, 2000, 5
PACKETS_PER_S = 4000
ADDRESSES = "100.64.200.0/24"  # of the sandboxes


def vni(side, pair):
    return plan.FIRST_VNI + 1000 + 2 * pair + side


def address(side, pair, host):
    """Host 1 is the sandbox, and 2 its router."""
    return f"10.{128 + side}.{pair}.{host}"


def customers(layout):
    return [{"name": f"load-{2 * pair + side}", "tenant": f"pair-{pair}", "advertise_connected": True,
             "identity": {"address": ADDRESSES.replace("0/24", str(1 + 2 * pair + side))},
             "vpn": dict.fromkeys(["import_targets", "export_targets"], [f"{plan.AUDIT_AS}:{2000 + pair}"]),
             "circuits": [{"name": "office", "vni": vni(side, pair), "switches": [layout.address[layout.edges[0]]],
                           "addresses": [f"{address(side, pair, 1)}/30"]}],
             "neighbours": [{"address": address(side, pair, 2), "asn": plan.BIRD_AS + side, "hold_s": 9,
                             "import_policy": "all", "export_policy": "all"}],
             "policies": [{"name": "all", "terms": [{"action": "accept"}]}]}
            for pair in range(PAIRS) for side in SIDES]


def bird_config(side, provider_as):
    def routes(first, count):
        return " ".join(f"route {first + side}.{n >> 8}.{n & 255}.0/24 unreachable;" for n in range(count))

    sessions = "\n".join(f"""protocol bgp {{
        local as {plan.BIRD_AS + side}; neighbor {address(side, pair, 1)} as {provider_as}; graceful restart on;
        error wait time 1, 4; connect delay time 1; connect retry time 2;
        ipv4 {{ import none; export all; }}; }}""" for pair in range(PAIRS))
    return f"""router id {address(side, 0, 2)};
        protocol device {{}}
        protocol static {{ ipv4; {routes(30, ROUTES)} }}
        protocol static blinking {{ ipv4; {routes(40, BLINKING)} }}
        {sessions}"""


def play(part, diary, stop):
    sockets = [traffic.open_socket(f"crowd-{side}", traffic.DISCARD_PORT) for side in SIDES]
    flows = [(sockets[side], address(1 - side, pair, 2)) for side in SIDES for pair in range(PAIRS)]
    due = time.monotonic()
    while not stop.is_set():
        for sender, destination in flows:
            traffic.send(sender, bytes(300), destination, traffic.DISCARD_PORT)
        due = max(due + len(flows) / PACKETS_PER_S, now := time.monotonic())
        time.sleep(due - now)
