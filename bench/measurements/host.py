"""The highest rate that one host forwards on one core, in bundles.

It owns 75 customers, five of them with full tables. Those get half the packets, to destinations drawn evenly
from all their routes. Routes churn, and another host has the shadows.
"""
from harness import Invalid, at_least, lab

KEYS = {"host_pps_per_core": at_least(2_000_000)}

STEP = 250_000


def scenario(name, pps, owners):
    placed = {"sessions": 30, "start_on": [f"host-{n}" for n in range(owners)]}
    return {
        "name": f"{name}-{pps}",
        "fleet": {"controllers": 1, "io_nodes": 5, "hosts": owners + 1},
        "customers": [
            {"group": "branch", "count": 70, "routes": {"min": 50, "max": 50_000, "skew": 0.7}} | placed,
            {"group": "full", "count": 5, "routes": 900_000, "from_backbone": 0.5, "weight": 14} | placed,
        ],
        "load": {"pps": pps, "sizes": "imix", "churn_per_s": 500},
        "run_s": 8,
    }


def measure(run):
    reports = {}

    def attempt(pps, name="one-host", owners=1):
        reports[name, pps] = lab.play(run, scenario(name, pps, owners), "--shards", 14, must_pass=False)
        return lab.holds(reports[name, pps], pps)

    held = lab.highest_rate(attempt, 2_000_000, STEP)
    if held == 0:
        raise Invalid("no rate held")
    # If three hosts carry what one could not, the limit was neither the generator nor the I/O nodes.
    return {
        "host_pps_per_core": held,
        "host_delay_p99_us": reports["one-host", held]["delay_p99_us"],
        "host_next_rate_held_by_three": int(attempt(held + STEP, "three-hosts", owners=3)),
    }
