"""For how long the gate holds a customer's frames in a move, by the size of its table. Under load and churn."""
import re
import statistics

from harness import Invalid, lab

SIZES = (50, 500, 5000, 50_000, 300_000, 900_000)
MOVES = 5
KEYS = {f"handover_pause_us_{routes}": None for routes in SIZES}


def measure(run):
    steps, at_s = [], 1
    for routes in SIZES:
        for _ in range(MOVES):
            steps.append({"at_s": round(at_s, 2), "move": {"customer": f"r{routes}-0"}})
            at_s += 0.2 + routes / 1e6
    scenario = {
        "name": "handover",
        "fleet": {"controllers": 1, "io_nodes": 1, "hosts": 4},
        "customers": [{"group": f"r{routes}", "routes": routes, "sessions": 30} for routes in SIZES],
        "load": {"pps": 60_000, "churn_per_s": 600},
        "steps": steps,
        "run_s": round(at_s + 1),
        "expect": {"packets_lost": 0},
    }
    logs = run.folder / "handover-logs"
    (logs / "io-0.log").unlink(missing_ok=True)
    lab.play(run, scenario, "--logs", logs)

    pauses = {}  # by the customer's id, in the order in which they were moved
    for customer, pause in re.findall(r"event=started customer=(\d+) \S+ pause_us=([1-9]\d*)", (logs / "io-0.log").read_text()):
        pauses.setdefault(customer, []).append(int(pause))
    if len(pauses) != len(SIZES):
        raise Invalid("the gate's log does not show every customer's handovers")
    figures = {key: statistics.median(each) for key, each in zip(KEYS, pauses.values())}
    return figures | {"handover_pause_us_longest": max(map(max, pauses.values()))}
