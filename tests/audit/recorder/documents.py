"""The config that the audit gives Perch."""

from .. import plan
from .kit import SITE_NAME

REFLECTORS = ["100.64.0.1", "100.64.0.2"]
# For a run without the lab, whose own is the same.
SITE = {"name": SITE_NAME, "asn": 64500, "reflectors": REFLECTORS,
        "core": {"vni": 100, "switches": [], "subnet": "100.64.0.0/16", "gateways": REFLECTORS,
                 "sandbox_addresses": "100.64.128.0/17", "remote_subnets": ["0.0.0.0/0"]}}
ACCEPT = {"action": "accept"}


def site(layout, stored):
    switches = stored["core"]["switches"] + [layout.address[edge] for edge in layout.edges]
    return stored | {"core": stored["core"] | {"switches": list(dict.fromkeys(switches))}}


def behind_borders(direct):
    peers = [{"address": address, "border": border} for address, border in zip(REFLECTORS, "ab")]
    return direct | {"reflectors": [], "borders": {"addresses": [each.address for each in plan.BORDERS], "peers": peers}}


def paper_customer(name, value):
    return {"name": name, "static_routes": [{"prefix": plan.marker(value)}]}


def policies(value):
    tagged, tag = {"prefixes": [plan.TAGGED]}, {"add_communities": [f"{plan.AUDIT_AS}:0:{value}"]}
    return [{"name": "all", "terms": [ACCEPT]},
            {"name": "from-bird", "terms": [
                {"match": {"communities": [f"{plan.BIRD_AS}:666"]}, "action": "reject"},
                {"match": {"as_path": "_64999_"}, "action": "reject"},
                {"match": {"prefix_list": "unwanted"}, "action": "reject"},
                {"match": {"communities": [f"{plan.BIRD_AS}:1"]},
                 "set": {"local_pref": 250, "remove_communities": [f"{plan.BIRD_AS}:1"],
                         "add_communities": [f"{plan.BIRD_AS}:2"]}}, ACCEPT]},
            {"name": "to-frr", "terms": [{"match": tagged, "set": tag | {"med": 77, "prepend": [plan.AUDIT_AS]}}, ACCEPT]},
            {"name": "to-backbone", "terms": [{"match": tagged, "set": tag}, ACCEPT]}]


def circuit(layout, customer, place):
    number = plan.NUMBER[place]
    return {"name": place, "vni": customer.vni(place), "switches": [layout.address[layout.edge_of(customer)]],
            "addresses": [f"10.0.{number}.1/30", f"2001:db8:{number}::1/64"]}


def neighbour(customer, place, import_policy="all", export_policy="all"):
    return {"address": plan.ROUTER_ADDRESS[place], "asn": plan.ROUTER_AS[place], "families": ["ipv4", "ipv6"],
            "hold_s": customer.hold_s, "import_policy": import_policy, "export_policy": export_policy}


def vpn(customer):
    return dict.fromkeys(["import_targets", "export_targets"], [f"{plan.AUDIT_AS}:{customer.target}"]) | {"external": True}


def routed_customer(layout, customer, value):
    signed = {"md5_password": plan.PASSWORD} if customer.md5 else {}
    return paper_customer(customer.name, value) | {
        "vpn": vpn(customer) | {"export_policy": "to-backbone"},
        "limits": {"data_pps": plan.DATA_PPS},
        "circuits": [circuit(layout, customer, "bird") | {"acl_in": "edge", "urpf": "strict"}, circuit(layout, customer, "frr")],
        "neighbours": [neighbour(customer, "bird", import_policy="from-bird") | signed,
                       neighbour(customer, "frr", export_policy="to-frr")],
        "prefix_lists": [{"name": "unwanted", "prefixes": ["10.66.0.0/16 le 24"]}],
        "policies": policies(value),
        "acls": [{"name": "edge", "rules": [{"action": "deny", "destination": f"{plan.DENIED_ADDRESS}/32"},
                                            {"action": "deny", "destination": f"{plan.PARTLY_DENIED_ADDRESS}/32",
                                             "protocol": "udp", "source_port": f"1-{plan.denied_port(value)}"},
                                            {"action": "permit"}]}]}


def guest(layout, misdeed=None):
    steady, rogue = (neighbour(plan.GUEST, place) | {"families": ["ipv4"], "bfd": {}} for place in plan.ROUTER_ADDRESS)
    if misdeed == "max_prefix":
        rogue["max_prefix"] = {"limit": plan.GUEST_ROUTE_LIMIT}
    limits = {"route_limit": {"limits": {"routes": plan.GUEST_ROUTE_LIMIT}},
              "memory_limit": {"limits": {"memory_mb": plan.GUEST_MEMORY_MB}}}.get(misdeed, {})
    return limits | {"name": plan.GUEST.name, "vpn": vpn(plan.GUEST), "neighbours": [steady, rogue],
                     "circuits": [circuit(layout, plan.GUEST, place) for place in plan.ROUTER_ADDRESS],
                     "policies": [{"name": "all", "terms": [ACCEPT]}]}


def stormy(layout):
    """Its flapping prefixes go to its own routers, and not to the reflectors, whose captures they would swamp."""
    return {"name": plan.STORMY.name, "vpn": vpn(plan.STORMY) | {"export_policy": "quiet"},
            "circuits": [circuit(layout, plan.STORMY, "bird") | {"addresses": [f"{plan.STORMY_SANDBOX}/24"]}],
            "neighbours": [neighbour(plan.STORMY, "bird") | {"address": address, "asn": asn, "families": ["ipv4"], "passive": True}
                           for address, asn in plan.STORMY_ROUTERS.items()],
            "policies": [{"name": "all", "terms": [ACCEPT]},
                         {"name": "quiet", "terms": [ACCEPT | {"match": {"prefixes": ["10.0.0.0/8 le 24"]}}]}]}


def change(layout, keys, value):
    routed = {each.name: each for each in layout.customers}
    return {"customers": [routed_customer(layout, routed[key], value) if key in routed else paper_customer(key, value)
                          for key in keys]}


def value_in(config):
    return plan.marker_value(config["static_routes"][0]["prefix"])
