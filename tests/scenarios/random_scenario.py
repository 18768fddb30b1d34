#!/usr/bin/python3
"""Prints a small scenario that mixes keys and steps at random.  usage: random_scenario.py SEED > scenario.yaml"""

import random
import sys

import yaml


def some(draw, **choices):
    """About half of the keys, each with one of its values."""
    return {key: draw.choice(values) for key, values in choices.items() if draw.random() < 0.5}


def group(draw, name, fleet):
    return {"group": name, "count": draw.randint(2, 5)} | some(
        draw, routes=[1, 50, 6000, {"min": 5, "max": 3000, "skew": 0.7}], sessions=[3, 8, {"min": 3, "max": 12}],
        full_feeds=[0, 1, 40], from_backbone=[0, 0.5, 1], ipv6=[0.3, 1], graceful_restart=[0, 0.5], slow_readers=[0.3, 1],
        weight=[0.1, 5], policy_terms=[0, 1, 20], md5=[0.5, 1], bfd=[0.5], bfd_ms=[100, 1000],
        hold_s=[3, 30], span_sites=[fleet["sites"]],
        start_on=[["host-0"], ["host-1", "host-2"]])


def step(draw, fleet):
    site = f"site-{draw.randrange(fleet['sites'])}"
    customer = f"{site}/{draw.choice('ab')}-{draw.randrange(2)}"
    carriers = [f"{site}/any:host", f"{site}/any:io", f"{site}/host-0", f"host-of:{customer}", f"io-of:{customer}",
                f"backup-of:{customer}"]
    anyone = carriers + [f"{site}/{name}" for name in ("leader", "any:controller", "rack-0", "reflector-1", "customers")]
    nodes = draw.sample(anyone, draw.choice([1, 1, 2]))
    lasting = {"for_s": draw.choice([0.1, 1, 4, 11])}
    return {"at_s": round(draw.uniform(0, 12), 1), "may_be_refused": True} | draw.choice([
        {"drain": [draw.choice(carriers)]},
        {"undrain": [site]},
        {"move": {"customer": customer} | some(draw, to=carriers[:3])},
        {"patch_all": {"at_once": draw.randint(1, 2)} | some(draw, roles=[["host", "io", "controller"], ["io"]])},
        {"provision": {"group": "a", "add": 2}},
        {"provision": {"group": "b", "remove": 1}},
        {"kill": nodes} | lasting,
        {"kill": [f"{site}/leader"]} | lasting | some(draw, disk=["empty", "old"] if fleet["controllers"] > 1 else ["kept"]),
        {"pause": nodes} | lasting,
        {"partition": [nodes, ["others"]]} | lasting | some(draw, one_way=[True], reject=[True]),
        {"slow": {"nodes": nodes, "percent": draw.choice([30, 85])}} | lasting,
        {"loss": {"nodes": nodes, "percent": draw.choice([1, 20, 100])}} | lasting,
        {"flap": {"customer": customer, "share": draw.choice([0.3, 1])}},
        {"flood": {"customer": customer, "pps": 2000, "kind": draw.choice(["data", "bgp", "garbage", "spoof"])}} | lasting,
    ])


def scenario(seed):
    draw = random.Random(seed)
    fleet = {"sites": draw.choice([1, 1, 2]), "controllers": draw.choice([1, 3]), "io_nodes": draw.randint(2, 3),
             "hosts": draw.randint(3, 5)} | some(draw, racks=[2, 3])
    return {
        "name": f"random-{seed}", "seed": seed, "fleet": fleet,
        "customers": [group(draw, name, fleet) for name in "ab"],
        "load": {"pps": 1000} | some(draw, sizes=[64, 1400], framing=["plain"], customer_skew=[1.1], prefix_skew=[1.0],
                                     churn_per_s=[10, 200], config_changes_per_s=[1, 10]),
        "steps": sorted((step(draw, fleet) for _ in range(draw.randint(2, 5))), key=lambda one: one["at_s"]),
        "run_s": 15,
    }


if __name__ == "__main__":
    print(yaml.safe_dump(scenario(int(sys.argv[1])), default_flow_style=None, sort_keys=False, width=160))
