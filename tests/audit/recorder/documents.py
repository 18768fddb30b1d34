"""The config that the audit gives Perch."""

from .. import plan

SWITCHES = [plan.ADDRESS[plan.SWITCH]]
PASSWORD = "audited"
SITE = {"name": "audit", "asn": plan.PROVIDER_AS, "reflectors": list(plan.REFLECTORS.values()),
        "core": {"vni": plan.CORE_VNI, "switches": SWITCHES, "subnet": "100.64.0.0/16", "gateways": [plan.FAR_PE],
                 "sandbox_addresses": "100.64.128.0/17"}}


def paper_customer(name, value):
    """One with no routers, which only holds a number."""
    return {"name": name, "static_routes": [{"prefix": plan.marker(value)}]}


def routed_customer(customer, value):
    targets = [f"{plan.PROVIDER_AS}:{customer.target}"]
    session = {"families": ["ipv4", "ipv6"], "hold_s": customer.hold_s, "import_policy": "all", "export_policy": "all"}
    signed = {"md5_password": PASSWORD} if customer.md5 else {}
    return paper_customer(customer.name, value) | {
        "vpn": {"import_targets": targets, "export_targets": targets},
        "circuits": [{"name": place, "vni": customer.vni(place), "switches": SWITCHES,
                      "addresses": [f"10.0.{n}.1/30", f"2001:db8:{n}::1/64"]} for n, place in [(1, "bird"), (2, "frr")]],
        "neighbours": [session | signed | {"address": "10.0.1.2", "asn": plan.BIRD_AS},
                       session | {"address": "10.0.2.2", "asn": plan.FRR_AS}],
        "policies": [{"name": "all", "terms": [{"action": "accept"}]}]}


def value_in(config):
    return plan.marker_value(config["static_routes"][0]["prefix"])
