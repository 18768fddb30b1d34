"""How long `perch apply` takes for a whole site's customers, on a running site with three controllers."""
import json
import os
import re
import signal
import subprocess
import time

from harness import BIN, Invalid, at_most

KEYS = {"apply_2500_s": at_most(10), "apply_2500_in_effect_s": None, "change_2500_s": at_most(10),
        "rollback_2500_s": None, "shared_policy_2500_s": at_most(30), "leader_changes": None}
CUSTOMERS = 2500
SESSIONS = 30
SCENARIO = {"name": "apply", "fleet": {"sites": 1, "controllers": 3, "io_nodes": 2, "hosts": 6},
            "customers": [{"group": "first", "count": 1, "routes": 10, "sessions": 4}], "run_s": 10}


def customer(number, hold_s):
    """Its routers are not there, so its sessions are passive."""
    sessions = range(SESSIONS)
    return {"name": f"customer-{number}", "policies": [{"name": "all", "terms": [{"action": "accept"}]}],
            "circuits": [{"name": f"site-{i}", "vni": 1_000_000 + number * SESSIONS + i, "switches": ["127.0.0.1"],
                          "addresses": [f"10.0.{i}.1/30"]} for i in sessions],
            "neighbours": [{"address": f"10.0.{i}.2", "asn": 65001, "hold_s": hold_s, "passive": True,
                            "import_policy": "shared/in", "export_policy": "all"} for i in sessions]}


def figures(folder, context):
    def perch(*arguments):
        started = time.monotonic()
        result = subprocess.run([BIN / "perch", "--json", *arguments], env={**os.environ, "PERCH_CONFIG": context},
                                capture_output=True, text=True)
        if result.returncode != 0:
            raise Invalid(result.stderr[-1000:])
        return time.monotonic() - started, json.loads(result.stdout)

    def wait_until_in_effect():
        while (customers := perch("get", "customers")[1]["customers"]) and any(
                each["revision_in_effect"] < each["revision"] for each in customers):
            time.sleep(0.2)

    def share(prefixes):
        site = perch("get", "site")[1]["config"]
        site["shared"] = {
            "prefix_lists": [{"name": "bogons", "prefixes": [f"11.{i // 256}.{i % 256}.0/24" for i in range(prefixes)]}],
            "policies": [{"name": "in", "terms": [{"match": {"prefix_list": "shared/bogons"}, "action": "reject"}, {}]}]}
        (folder / "site.json").write_text(json.dumps({"site": site}))
        return perch("apply", "-f", folder / "site.json", "--wait")[0]

    share(1000)
    files = [folder / f"customers-{hold_s}.json" for hold_s in (30, 60)]
    for file, hold_s in zip(files, (30, 60)):
        file.write_text(json.dumps({"customers": [customer(number, hold_s) for number in range(CUSTOMERS)]}))
    generation = perch("events")[1]["generation"]
    started = time.monotonic()
    found = {"apply_2500_s": perch("apply", "-f", files[0])[0]}
    wait_until_in_effect()
    found["apply_2500_in_effect_s"] = time.monotonic() - started
    found["change_2500_s"] = perch("apply", "-f", files[1])[0]
    wait_until_in_effect()
    found["rollback_2500_s"] = perch("rollback")[0]
    wait_until_in_effect()
    found["shared_policy_2500_s"] = share(1001)
    return found | {"leader_changes": perch("events")[1]["generation"] - generation}


def measure(run):
    scenario = run.folder / "apply.yaml"
    scenario.write_text(json.dumps(SCENARIO))
    with subprocess.Popen([BIN / "perch-lab", "up", scenario, "--no-pin"], stdout=subprocess.PIPE, text=True) as lab:
        try:
            context = next(found[1] for line in lab.stdout if (found := re.search(r"PERCH_CONFIG=(\S+)", line)))
            return figures(run.folder, context)
        finally:
            lab.send_signal(signal.SIGINT)
            lab.communicate()
