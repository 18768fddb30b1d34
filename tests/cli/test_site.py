"""The real `perch` against a running site. Each test leaves the site as it found it."""

import os
import pty
import re
import signal
import subprocess
import time

import pytest
from perch_program import BIN, Perch

HOSTS = ["host-0", "host-1", "host-2"]
BAKERY = """\
customers:
  - name: bakery
    circuits:
      - name: shop
        vni: 999999
        switches: [127.0.0.1]
        addresses: [10.0.0.1/30]
    neighbours:
      - {address: 10.0.0.2, asn: 65001, hold_s: 30}
    static_routes:
      - {prefix: 10.9.0.0/16, via: [10.0.0.2]}
"""


@pytest.fixture
def perch(running_site):
    """No test may cost a customer a session."""
    deadline = time.monotonic() + 60
    while running_site.json("status", exits=None)["verdict"] != "healthy":
        assert time.monotonic() < deadline, running_site("status", exits=None).stdout
        time.sleep(0.1)
    yield running_site
    running_site("undrain", *HOSTS)
    running_site("delete", "customer", "bakery")
    for customer in running_site.json("get", "customers")["customers"]:
        peers = running_site.json("show", "peers", customer["name"])["peers"]
        assert [(peer["state"], peer["resets"]) for peer in peers] == [("Established", 0)] * 4


def rows(text):
    titles, *lines = (re.split(r"  +", line) for line in text.split("\n\n")[0].splitlines())
    return [dict(zip(titles, line, strict=True)) for line in lines]


def where(perch, customer="branch-0"):
    return perch.json("get", "customer", customer)


def test_status_and_lists_describe_the_site(perch):
    status = perch("status").stdout
    assert re.match(r"Site \S+: healthy", status) and re.search(r"Customers +4/4 ready, 4 protected", status)
    assert "\x1b" not in status
    assert {node["FORMATS"] for node in rows(perch("nodes").stdout)} == {"5-7", "-"}
    assert sorted(node["ROLE"] for node in rows(perch("nodes").stdout)) == (
        ["controller"] * 2 + ["host"] * 3 + ["io"] * 2 + ["leader"])
    assert [row["SESSIONS"] for row in rows(perch("get", "customers").stdout)] == ["4/4"] * 4


def test_show_pages_through_a_whole_table(perch):
    routes = perch.json("show", "routes", "branch-0")["routes"]
    prefixes = [route["prefix"] for route in routes]
    assert len(set(prefixes)) == len(prefixes) > 1000
    assert {row["PREFIX"] for row in rows(perch("show", "routes", "branch-0").stdout)} == set(prefixes)

    first = perch.json("show", "routes", "branch-0", "--limit", 700)
    assert first["routes"] + perch.json("show", "routes", "branch-0", "--after", first["next"])["routes"] == routes


def test_show_has_a_table_for_each_view(perch):
    assert {row["STATE"] for row in rows(perch("show", "peers", "branch-0").stdout)} == {"Established"}
    assert {row["STATE"] for row in rows(perch("show", "neighbours", "branch-0").stdout)} == {"reachable"}
    assert "core" in [row["NAME"] for row in rows(perch("show", "circuits", "branch-0").stdout)]
    assert "nobody" in perch("show", "peers", "nobody", exits=1).stderr
    assert "prefix" in perch("show", "fib", "branch-0", "10.0.0/99", exits=2).stderr


def test_a_customer_is_checked_applied_changed_and_deleted(perch):
    assert "bakery would be created" in perch("apply", "-f", "-", "--dry-run", stdin=BAKERY).stdout
    perch("get", "customer", "bakery", exits=1)

    assert "bakery created" in perch("apply", "-f", "-", "--wait", stdin=BAKERY).stdout
    assert rows(perch("show", "fib", "bakery", "10.9.1.1").stdout) == [
        {"PREFIX": "10.9.0.0/16", "KIND": "neighbour", "NEXT-HOP": "10.0.0.2", "CIRCUIT": "shop", "LABEL": "-"}]

    assert "bakery changed" in perch("apply", "-f", "-", "--wait", stdin=BAKERY.replace("/16", "/17")).stdout
    assert rows(perch("show", "fib", "bakery", "10.9.1.1").stdout)[0]["PREFIX"] == "10.9.0.0/17"

    assert "deleted" in perch("delete", "customer", "bakery").stdout
    assert "does not exist" in perch("delete", "customer", "bakery").stdout


@pytest.mark.parametrize("what", [["config"], ["site"], ["customer", "branch-1"]])
def test_what_get_prints_can_be_applied_unchanged(perch, what):
    printed = perch("get", *what).stdout
    assert set(re.findall(r"md5_password: (.*)", printed)) == (set() if what == ["site"] else {'"<redacted>"'})
    answer = perch.json("apply", "-f", "-", "--wait", stdin=printed)
    assert (answer["site"], answer["created"], answer["changed"]) == ("unchanged", [], [])


@pytest.mark.parametrize("before, after, line, key", [
    ("hold_s: 30", "hold: 30", 10, "neighbours[0].hold"),
    ("hold_s: 30", "hold_s: 2", 10, "neighbours[0].hold_s"),
    # Only a controller can find these.
    ("999999", "{taken}", 6, "circuits[0].vni"),
    ("hold_s: 30", "md5_password: <redacted>", 10, "neighbours[0].md5_password"),
])
def test_an_invalid_config_is_refused_by_file_line_and_key_and_nothing_is_stored(perch, tmp_path, before, after, line,
                                                                                key):
    stored = perch("get", "config").stdout
    text = BAKERY.replace(before, after.format(taken=where(perch)["config"]["circuits"][0]["vni"]))
    file = tmp_path / "customers.yaml"
    file.write_text(text.replace("customers:\n", "customers:\n  - name: innocent\n"))

    result = perch("apply", "-f", file, exits=2)
    assert f"{file}:{line}: customers[1].{key}: " in result.stderr and result.stdout == ""
    assert perch("get", "config").stdout == stored


def test_move_returns_when_the_owner_or_the_gate_is_there(perch):
    for role, nodes in ("owner", HOSTS), ("gate", ["io-0", "io-1"]):
        source = where(perch)[role]
        target = next(node for node in nodes if node != source)
        assert f"moved from {source} to {target}" in perch("move", "branch-0", "--to", target).stdout
        assert where(perch)[role] == target
        assert "already" in perch("move", "branch-0", "--to", target).stdout
    assert "host-9" in perch("move", "branch-0", "--to", "host-9", exits=1).stderr


def test_a_drain_exits_0_with_the_host_empty_and_is_safe_to_repeat(perch):
    host = where(perch)["owner"]
    assert "can be drained" in perch("drain", host, "--dry-run").stdout
    assert where(perch)["owner"] == host

    for _ in range(2):
        result = perch("drain", host)
        assert "safe to switch off" in result.stdout and f"draining {host}" in result.stderr
        assert perch.json("get", "customers", "--node", host)["customers"] == []
        assert all(customer["protected"] for customer in perch.json("get", "customers")["customers"])

    perch("move", "branch-0", "--to", host, exits=1)
    perch("undrain", host)
    perch("move", "branch-0", "--to", host)


def test_a_drain_draws_a_bar_on_a_terminal(perch):
    screen, terminal = pty.openpty()
    subprocess.run(perch.command("drain", where(perch)["owner"]), env=perch.environment, stderr=terminal, check=True)
    assert re.search(rb"\r\x1b\[K\[[#-]+\] ", os.read(screen, 4096))


@pytest.mark.parametrize("options", [["--dry-run"], []])
def test_a_drain_that_cannot_fit_says_what_blocks_it_and_harms_no_one(perch, options):
    result = perch("drain", *HOSTS, *options, exits=1)
    assert re.search(r"blocked.*\n  host-\d: branch-\d: \w+", result.stderr) and result.stdout == ""
    for customer in perch.json("get", "customers")["customers"]:
        assert (customer["state"], customer["protected"]) == ("serving", True)


def test_a_node_that_is_reporting_cannot_be_fenced_or_forgotten(perch):
    assert "host-0" in perch("fence", "host-0", exits=1).stderr
    assert "host-0" in perch("delete", "node", "host-0", exits=1).stderr


def test_the_reflector_config_has_a_client_for_each_customer(perch):
    assert re.findall(r'description "(.*)"', perch("reflector-config", "bird").stdout) == [
        f"branch-{i}" for i in range(4)]


def test_every_host_and_io_node_tells_of_its_cpu_time(perch):
    deadline = time.monotonic() + 60
    while not all("cpu_percent" in node for node in perch.json("nodes")["nodes"] if node["role"] != "controller"):
        assert time.monotonic() < deadline
        time.sleep(0.2)
    assert not any("cpu_us" in node.get("counters", {}) for node in perch.json("nodes")["nodes"])
