"""Debian's Prometheus, with the config, rules and dashboard that we ship, against a running site."""

import json
import os
import re
import shutil
import signal
import subprocess
import urllib.parse
import urllib.request

import pytest
import yaml
from running_site import ROOT, eventually, running_fleet

MONITORING = ROOT / "packaging/monitoring"


@pytest.fixture(scope="module")
def fleet():
    with running_fleet("tests/cli/site.yaml") as fleet:
        yield fleet


@pytest.fixture(scope="module")
def query(fleet, tmp_path_factory):
    """Gives the values of an expression."""
    site, folder = fleet.sites[0], tmp_path_factory.mktemp("prometheus")
    config = yaml.safe_load((MONITORING / "prometheus.yaml").read_text())
    config["global"] = {"scrape_interval": "1s", "evaluation_interval": "1s"}
    config["scrape_configs"][0]["static_configs"][0]["targets"] = [f"{node['address']}:7481" for node in site.nodes().values()]
    (folder / "prometheus.yaml").write_text(yaml.dump(config))
    (folder / "ca.pem").write_text(site.ca)
    shutil.copy(MONITORING / "alerts.yaml", folder)
    address = site.nodes()["controller-0"]["address"] + ":9090"  # this lab's own

    def values(expression):
        try:
            with urllib.request.urlopen(f"http://{address}/api/v1/query?query={urllib.parse.quote(expression)}") as answer:
                return [float(sample["value"][1]) for sample in json.load(answer)["data"]["result"]]
        except OSError as error:
            print(expression, error)
            return []

    with subprocess.Popen(["prometheus", "--config.file=prometheus.yaml", "--storage.tsdb.path=data", f"--web.listen-address={address}"],
                          cwd=folder) as prometheus:
        try:
            eventually(lambda: values("sum(up)") == [8] and values("sum(perch_bgp_sessions_established)") == [16])
            yield values
        finally:
            prometheus.kill()


def test_every_process_gives_sound_metrics_that_are_documented(fleet, query):
    site, names = fleet.sites[0], set()
    for node in site.nodes().values():
        status, text = site.fetch(f"https://{node['address']}:7481/metrics")
        assert status == 200 and "branch-" not in text
        subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
        names |= set(re.findall(r"^# TYPE perch_(\w+)", text, re.M))
    documented = re.findall(r"^\| (.*?) \|", (ROOT / "docs/metrics.md").read_text(), re.M)
    assert names == set(re.findall(r"`(\w+)", " ".join(documented)))


def test_the_alerts_watch_series_that_exist_and_none_fires(query):
    for selector in set(re.findall(r"perch_\w+(?:\{.*?})?", (MONITORING / "alerts.yaml").read_text())):
        eventually(lambda: query(selector), 10)
    assert query('ALERTS{alertstate="firing"}') == []


def test_every_panel_of_the_dashboard_has_data(query):
    dashboard = json.loads((MONITORING / "dashboard.json").read_text())
    [choice] = [variable["query"] for variable in dashboard["templating"]["list"] if variable["type"] == "query"]
    metric, label = re.fullmatch(r"label_values\((\w+), (\w+)\)", choice).groups()
    assert query(f'count({metric}{{{label}="ams"}})') == [8]
    for panel in dashboard["panels"]:
        for target in panel["targets"]:
            eventually(lambda: query(target["expr"].replace("$site", "ams").replace("$__rate_interval", "1m")), 10)


def test_a_drain_shows_as_handovers_and_resets_no_session(fleet, query):
    site = fleet.sites[0]
    owners = site.nodes()["host-0"]["owners"]
    site("POST", "/v1/drain", {"nodes": ["host-0"]})
    eventually(lambda: query('perch_drains{state="done"}') == [1] and query('sum(perch_sandboxes{node="host-0"})') == [0])
    site("POST", "/v1/undrain", {"nodes": ["host-0"]})
    eventually(lambda: query('sum(perch_takeovers_total{how="handed_over"})')[0] >= owners > 0)
    eventually(lambda: query("sum(perch_handover_pause_seconds_count)")[0] >= owners)
    assert query("sum(perch_bgp_session_resets_total)") == [0]
    # No node's counter falls as the sandboxes move, and nothing is counted twice.
    by_nodes = query("sum(perch_packets_forwarded_total)")[0]
    assert by_nodes > 0 and query("sum(resets(perch_packets_forwarded_total[10m]))") == [0]
    assert by_nodes <= sum(site("GET", f"/v1/customers/branch-{i}/show/circuits")["forwarded_packets"] for i in range(4))


def test_a_crash_shows_as_failovers(fleet, query):
    fleet.sites[0].wait_until_healthy()
    host = max(fleet.sites[0].nodes().values(), key=lambda node: node.get("owners", 0))
    os.kill(fleet.pid_of(host), signal.SIGKILL)
    for until in "forwarding", "routing":
        eventually(lambda: query(f'sum(perch_failover_seconds_count{{until="{until}"}})')[0] >= host["owners"])
    eventually(lambda: query("perch_nodes_down_in_service") == [1] and query('ALERTS{alertname="PerchNodeDown"}') == [1])


def test_a_session_that_ends_is_counted_once(fleet, query):
    site = fleet.sites[0]
    before = query("sum(perch_bgp_session_resets_total)")[0]
    config = site("GET", "/v1/customers/branch-0")["config"]
    config["neighbours"][0]["shutdown"] = True
    site("POST", "/v1/apply", {"customers": [config]})
    eventually(lambda: query("sum(perch_bgp_session_resets_total)") == [before + 1])
