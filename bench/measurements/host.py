"""The highest rate that one host forwards on one core, in bundles, in a site with `forwarding: host`.

It owns 75 customers, five of them with full tables. Those get half the packets, to destinations drawn evenly
from all their routes. Routes churn, and another host has the shadows.
"""
from harness import at_least, lab

KEYS = {"host_pps_per_core": at_least(2_000_000)}

STEP = 100_000


def scenario(name, pps, owners):
    placed = {"sessions": 30, "start_on": [f"host-{n}" for n in range(owners)]}
    return {
        "name": f"{name}-{pps}",
        "fleet": {"controllers": 1, "io_nodes": 5, "hosts": owners + 1, "forwarding": "host"},
        "customers": [
            {"group": "branch", "count": 70, "routes": {"min": 50, "max": 50_000, "skew": 0.7}} | placed,
            {"group": "full", "count": 5, "routes": 900_000, "from_backbone": 0.5, "weight": 14} | placed,
        ],
        "load": {"pps": pps, "sizes": "imix", "churn_per_s": 500},
        "run_s": 5,
    }


def measure(run):
    def play_at(pps, name="one-host", owners=1):
        return lab.play(run, scenario(name, pps, owners), "--shards", 10, must_pass=False)

    held, report = lab.highest_rate("host", play_at, 2_000_000, STEP)
    figures = {"host_pps_per_core": held, "host_delay_p99_us": report["delay_p99_us"]}
    if run.number == 1:
        # If three hosts carry much more, the limit was neither the generator nor the I/O nodes.
        more = max(held + 5 * STEP, 2_000_000)
        figures["three_hosts_pps"] = more if lab.holds(play_at(more, "three-hosts", owners=3), more) else 0
    return figures
