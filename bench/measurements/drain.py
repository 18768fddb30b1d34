"""The main job: drain-150.yaml, and the same with no drain."""
from harness import at_most, lab

KEYS = {
    "drain_packets_lost": at_most(0),
    "drain_packets_reordered": at_most(0),
    "drain_extra_stall_ms": at_most(5),
    "drain_route_delay_p99_ms": at_most(100),
    "drain_bytes_per_route": at_most(200),
    "drain_s": None,
}


def in_seconds(scenario):
    """Adds steps that do nothing but cut the report into seconds."""
    seconds = range(scenario["steps"][0]["at_s"] + 1, scenario["run_s"])
    cuts = [{"at_s": at_s, "flap": {"customer": "branch-0", "share": 0}} for at_s in seconds]
    return scenario | {"steps": scenario["steps"] + cuts}


def route_delay_p99_ms(report):
    """Of the drain's worst second. The calm afterwards would flatter a figure for the whole run."""
    end = report["steps"][0]["at_s"] + report["drain_s"]
    return max(step["route_delay_p99_ms"] for step in report["steps"] if step["at_s"] < end)


def measure(run):
    scenario = lab.scenario(run, "drain-150")
    drained = lab.play(run, in_seconds(scenario))
    # A drain has its customers probed. As many are probed without it, or a short stall would pass unseen.
    calm = scenario | {"name": "no-drain", "steps": [], "expect_at_least": {}}
    undrained = lab.play(run, calm, "--sample", drained["steps"][0]["customers_touched"])
    return {
        "drain_packets_lost": drained["packets_lost"],
        "drain_packets_reordered": drained["packets_reordered"],
        "drain_extra_stall_ms": drained["worst_stall_ms"] - undrained["worst_stall_ms"],
        "drain_route_delay_p99_ms": route_delay_p99_ms(drained),
        "drain_bytes_per_route": drained["bytes_per_route"],
        "drain_s": drained["drain_s"],
        "drain_stall_ms": drained["worst_stall_ms"],
        "no_drain_stall_ms": undrained["worst_stall_ms"],
        "drain_route_delay_max_ms": drained["route_delay_max_ms"],
        "drain_lab_lateness_ms": drained["lab"]["worst_lateness_ms"],
        "drain_delay_p50_us": drained["delay_p50_us"],
        "drain_delay_p99_us": drained["delay_p99_us"],
    }
