"""A lab machine's part: perch-lab plays its customers on the audit's site. They are load; its verdict is not asked for."""

import json

from .chores import sleep_until
from .episodes import Episodes
from .machines import start
from .node import STAYING_S

PLAYED_HERE = {"strangers", "patch", "lose_a_rack_in_a_patch"}


def scenario(layout, length_s):
    scale = 4 if layout.large else 1
    return {"name": "load",
            "fleet": {"controllers": len(layout.controllers), "io_nodes": len(layout.io_nodes), "hosts": len(layout.hosts)},
            "customers": [{"group": "load", "count": 20 * scale, "routes": {"min": 50, "max": 20000, "skew": 0.6},
                           "sessions": 6, "ipv6": 0.2}],
            # The core circuit has one framing, and the edges' switches are Linux. The packets do not grow with the site,
            # as they starve I/O nodes of one core, and a starved node excuses losses.
            "load": {"pps": 4000, "framing": "plain", "customer_skew": 1.0, "churn_per_s": 50 * scale},
            "run_s": length_s + 600}


def play(part):
    layout, file = part.layout, part.scratch / "load.yaml"
    if part.kit.with_lab:
        file.write_text(json.dumps(scenario(layout, part.schedule.length_s)))
        machines = layout.nodes + layout.labs
        context = ["--context", part.kit.keys / "admin.yaml"] if part.name == machines[-1] else []  # the lab's own operator
        lab = start(part.out / "lab.log", part.kit.programs / "perch-lab", "node", file, "--seed", str(part.schedule.seed),
                    "--index", str(machines.index(part.name)), "--addresses", ",".join(map(layout.address.get, machines)),
                    "--sample", "0", "--out", part.scratch, *context)
        part.cleanup.callback(lab.kill)
    part.get_ready()
    if part.name == layout.labs[0]:  # it also plays strangers, and patches the site
        Episodes(part, only=PLAYED_HERE).play()
    sleep_until(part.end + STAYING_S)
