"""How long `perch` and the web page take over 12 sites of 2,500 customers, with all sites up and with one silent.

Controllers, hosts and sandboxes are real. Each customer has 30 sessions, but no router is there to open them."""
import concurrent.futures
import json
import os
import re
import subprocess
import sys
import time
from pathlib import Path

from harness import BIN, ROOT, Invalid, at_most

from .apply import CUSTOMERS, customer

sys.path.append(str(ROOT / "tests/web"))

OPTIONAL = True
SITES = 12
SILENT = 5
REPEATS = 3  # and the slowest counts
SCENARIO = {"name": "fleet", "fleet": {"sites": SITES, "controllers": 3, "io_nodes": 1, "hosts": 3, "host_memory_mb": 8192},
            "customers": [{"group": "first", "count": 1, "routes": 10, "sessions": 4}], "bgp": {"hold_s": 90}, "run_s": 10}

# Each with a check of what it prints, given the number of sites that answer.
COMMANDS = {
    "status": ("status", lambda out, sites: f" {sites * CUSTOMERS}/{sites * CUSTOMERS} " in out),
    "nodes": ("nodes", lambda out, sites: out.count("\n") == 1 + sites * 7),
    "customers": ("get customers", lambda out, sites: out.count("\n") == 1 + sites * CUSTOMERS),
    "customers_json": ("get customers --json", lambda out, sites: len(json.loads(out)["customers"]) == sites * CUSTOMERS),
    "find": ("find customer-1234-site-7", lambda out, sites: out.count("\n") == 2),
    "find_address": ("find 10.9.9.9/8", lambda out, sites: out.count("\n") == 1 + sites * CUSTOMERS),
    "show": ("show peers customer-1234-site-7", lambda out, sites: out.count("\n") == 1 + 32),
    "events": ("events", lambda out, sites: len(set(re.findall(r" (site-\d+) ", out))) == sites),
    "check": ("check", lambda out, sites: f"nothing collides between {sites} sites" in out),
}
VIEWS = {
    "fleet": ("/", lambda sites: f"{sites * CUSTOMERS:,} / {sites * CUSTOMERS:,}"),
    "customers": ("/customers", lambda sites: f"Customers: {sites * CUSTOMERS:,}"),
    "search": ("/customers?search=customer-1234-site-7", lambda sites: f"{sites} of {SITES} sites"),
    "site": ("/site/site-7", lambda sites: "owners"),
}
KEYS = {f"fleet_{kind}_{name}{state}_s": at_most(2) for kind, names in [("cli", COMMANDS), ("page", VIEWS)]
        for state in ("", "_one_silent") for name in names}
KEYS |= {"fleet_leader_cores_idle": None, "fleet_leader_cores_watched": at_most(0.5), "fleet_leader_cores_listed_nonstop": None}


def perch(fleet, command):
    return subprocess.run([BIN / "perch", "--config", fleet.file, *command.split()], capture_output=True, text=True)


def time_command(fleet, command, is_right, sites):
    started = time.monotonic()
    result = perch(fleet, command)
    took = time.monotonic() - started
    names_the_silent = f"site-{SILENT}" in result.stderr + result.stdout and "unreachable" in result.stderr + result.stdout
    if not is_right(result.stdout, sites) or (result.returncode != 0 if sites == SITES else not names_the_silent):
        raise Invalid(f"perch {command}: {result.stdout[:1000]}{result.stderr[:1000]}")
    return took


def time_view(page, path, text, sites):
    """From opening the URL until the whole answer is drawn, and any silent site is called unreachable."""
    page.driver.get(page.origin + "/icon.svg")  # so that the page is loaded afresh
    started = time.monotonic()
    page.go(path)
    page.sees(text, "main")
    if sites < SITES:
        page.sees("unreachable", f".sites a[href$=site-{SILENT}]")
    return time.monotonic() - started


def times(run, fleet, page, sites, state):
    found = {}
    for name, (command, is_right) in COMMANDS.items():
        found[f"fleet_cli_{name}{state}_s"] = max(time_command(fleet, command, is_right, sites) for _ in range(REPEATS))
    (run.folder / f"fleet-status{state}.txt").write_text(perch(fleet, "status").stdout)
    for name, (path, text) in VIEWS.items():
        found[f"fleet_page_{name}{state}_s"] = max(time_view(page, path, text(sites), sites) for _ in range(REPEATS))
        page.driver.save_screenshot(str(run.folder / f"fleet-{name}{state}.png"))
    page.driver.get(page.origin + "/icon.svg")
    return found


def leader_cores(fleet, pause_s=None, command="get customers"):
    """The busiest leader's, while every customer is listed again and again with this pause between."""
    pids = [fleet.pid_of(next(node for node in site.nodes().values() if node.get("leader"))) for site in fleet.sites]

    def cpu_s():
        return [sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK") for pid in pids]

    started, before = time.monotonic(), cpu_s()
    while time.monotonic() < started + 5:
        if pause_s is not None:
            perch(fleet, command)
        time.sleep(1 if pause_s is None else pause_s)
    return max(after - earlier for after, earlier in zip(cpu_s(), before)) / (time.monotonic() - started)


def provision(site):
    customers = [customer(number, 30) | {"name": f"customer-{number}-{site.name}"} for number in range(CUSTOMERS - 1)]
    for first in range(0, len(customers), 500):
        site("POST", "/v1/apply", {"customers": customers[first:first + 500]})
    deadline = time.monotonic() + 120
    while (status := site("GET", "/v1/status")).get("customers", {}).get("ready") != CUSTOMERS or status["problems"]:
        if time.monotonic() > deadline:
            raise Invalid(f"{site.name} did not come up: {status}")
        time.sleep(0.5)


def measure(run):
    from browser import open_page  # Selenium is needed for this measurement alone
    from running_site import running_fleet

    scenario = run.folder / "fleet.yaml"
    scenario.write_text(json.dumps(SCENARIO))
    with running_fleet(scenario) as fleet, open_page(fleet.sites[0].urls[0], fleet.sites) as page:
        with concurrent.futures.ThreadPoolExecutor(SITES) as pool:
            list(pool.map(provision, fleet.sites))
        found = {"fleet_leader_cores_idle": leader_cores(fleet),
                 "fleet_leader_cores_listed_nonstop": leader_cores(fleet, 0, "--site site-7 get customers")}
        page.go("/")
        page.sign_in(fleet.file)
        page.go("/customers")
        found["fleet_leader_cores_watched"] = leader_cores(fleet, 1)
        found |= times(run, fleet, page, SITES, "")
        with fleet.paused(*(node for node in fleet.sites[SILENT].nodes().values() if node["role"] == "controller")):
            return found | times(run, fleet, page, SITES - 1, "_one_silent")
