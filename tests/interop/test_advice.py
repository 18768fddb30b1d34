"""What the status and the runbook advise works as it is printed, in the state in which it is advised.

test_site_faults.py runs the fence of a gate and an owner, tests/cli/test_quarantine.py the pardon, and
tests/daemon/test_expiring_certificates.py the renewal.
"""

import json
import re
from contextlib import closing
from pathlib import Path

from perch_site import Site
from world import World, eventually

RUNBOOK = (Path(__file__).parents[2] / "docs/runbook.md").read_text()
CONFIG = {"site": {"name": "test", "asn": 64500, "borders": {},
                   "core": {"vni": 100, "switches": ["198.18.0.99"], "subnet": "100.64.0.0/16", "sandbox_addresses": "100.64.128.0/17",
                            "gateways": ["100.64.0.1"], "remote_subnets": ["0.0.0.0/0"]}},
          "customers": [{"name": "acme"}]}


def advice(site, kind):
    problems = json.loads(site.perch("status --json", check=False) or "{}").get("problems", [])
    return [problem["command"] for problem in problems if problem["kind"] == kind]


def follow(site, kind, **places):
    for command in eventually(lambda: advice(site, kind) or False):
        assert command in site.perch("status", check=False)
        site.perch(" ".join(places.get(word, word) for word in command.split()[1:]))
    eventually(lambda: not advice(site, kind))


def test_the_advice_of_the_status_and_of_the_runbook(tmp_path):
    with closing(World(tmp_path)) as world:
        site = Site(world, hosts=3, io_nodes=2)
        site.apply(CONFIG)
        eventually(lambda: site.customer("acme")["protected"])

        node = "host-2"
        with_node = {"perch refill", "perch fence", "perch delete node"}  # the runbook says "it"
        commands = set(re.findall(r"`(perch [^`]+)`", RUNBOOK))
        for command in sorted(commands - with_node):
            command = "perch move CUSTOMER" if command == "perch move" else command
            site.perch(command.removeprefix("perch ").replace("CUSTOMER", "acme").replace("NODE", node) + " 2>&1 || [ $? = 1 -a "
                       f"{int(command == 'perch status')} = 1 ]")  # no reflector answers here, so the site is degraded
        site.perch(f"refill {node}")
        site.kill(node, silently=True)
        eventually(lambda: site.perch(f"fence {node}"))
        eventually(lambda: site.perch(f"delete node {node}"))

        eventually(lambda: site.customer("acme")["protected"])
        site.perch("drain host-0 --timeout 3 2>&1", check=False)
        follow(site, "drain_blocked")

        site.perch("apply --confirm-within 10m -f -", stdin=json.dumps({"customers": [{"name": "acme", "expected_routes": 5}]}))
        follow(site, "unconfirmed")

        site.perch("backup backup.json")
        site.kill("controller-0", site.customer("acme")["standby"])
        world.run("rm -r /run/controller-0")
        site.start("controller-0")
        follow(site, "config_lost", FILE="backup.json")
        follow(site, "waiting_for_fence")
        eventually(lambda: site.customer("acme")["state"] == "serving")
