"""A customer whose config kills the host that applies it. The bug is planted from outside: see poison.cc."""

import json
import os
import time

import pytest
from perch_program import BIN, ROOT, running_lab

CRASH, HANG, HARMLESS = "666001", "666002", "65001"


def customer(pattern):
    return json.dumps({"customers": [{
        "name": "mallory",
        "circuits": [{"name": "shop", "vni": 999999, "switches": ["127.0.0.1"], "addresses": ["10.0.0.1/30"]}],
        "neighbours": [{"address": "10.0.0.2", "asn": 65001, "import_policy": "in"}],
        "policies": [{"name": "in", "terms": [{"match": {"as_path": pattern}}]}]}]})


def eventually(condition):
    deadline = time.monotonic() + 90
    while not (result := condition()):
        assert time.monotonic() < deadline
        time.sleep(0.05)
    return result


def hosts(perch):
    return {node["name"]: node["incarnation"] for node in perch.json("nodes")["nodes"]
            if node["role"] == "host" and "+" not in node["name"]}


def problems(perch):
    return {problem["kind"]: problem for problem in perch.json("status", exits=None)["problems"]}


def seats(perch, name="mallory"):
    found = perch.json("get", "customer", name)
    return [found["owner"], found["shadow"]] if found["protected"] and "move" not in found else []


@pytest.mark.parametrize("poison", [CRASH, HANG])
def test_a_customer_that_kills_hosts_kills_only_two(poison):
    environment = os.environ | {"LD_PRELOAD": str(BIN.parent / "tests/libpoison.so")}
    with running_lab(ROOT / "tests/cli/quarantine.yaml", environment) as perch:
        perch("apply", "-f", "-", "--wait", stdin=customer(HARMLESS))
        victims = eventually(lambda: seats(perch))
        before = hosts(perch)

        perch("apply", "-f", "-", stdin=customer(poison))
        alarm = eventually(lambda: problems(perch).get("quarantined"))
        assert alarm["customers"] == ["mallory"] and alarm["command"] == "perch pardon mallory"
        eventually(lambda: "+" in perch.json("get", "customer", "mallory")["owner"])
        time.sleep(5)  # it goes on crashing, by itself
        assert {name for name, run in hosts(perch).items() if run != before[name]} == set(victims)
        for number in range(10):
            eventually(lambda: seats(perch, f"branch-{number}"))

        perch("apply", "-f", "-", "--wait", stdin=customer(HARMLESS))
        solos = eventually(lambda: seats(perch))
        assert all("+" in solo for solo in solos)
        host = solos[0].split("+")[0]
        perch("drain", host)
        assert not any(solo.startswith(host) for solo in eventually(lambda: seats(perch)))
        perch("undrain", host)

        perch("pardon", "mallory")
        eventually(lambda: "quarantined" not in problems(perch) and not any("+" in node["name"] for node in perch.json("nodes")["nodes"]))


def connections(perch, name):
    peers = perch.json("show", "peers", name)["peers"]
    return {peer["peer"]: peer.get("session", {}).get("local_port") for peer in peers}


@pytest.mark.alone  # the others must be copied again between the two crashes
@pytest.mark.parametrize("poison", [CRASH, HANG])
def test_the_two_hosts_that_it_kills_cost_no_other_customer_a_session(tmp_path, poison):
    scenario = tmp_path / "three-hosts.yaml"
    scenario.write_text((ROOT / "tests/cli/quarantine.yaml").read_text().replace("hosts: 5", "hosts: 3"))
    with running_lab(scenario, os.environ | {"LD_PRELOAD": str(BIN.parent / "tests/libpoison.so")}) as perch:
        perch("apply", "-f", "-", "--wait", stdin=customer(HARMLESS))
        victims = set(eventually(lambda: seats(perch)))
        branches = [f"branch-{number}" for number in range(10)]
        before = {name: connections(perch, name) for name in branches if set(eventually(lambda: seats(perch, name))) == victims}
        assert before, "nobody has both copies on those hosts"

        perch("apply", "-f", "-", stdin=customer(poison))
        eventually(lambda: problems(perch).get("quarantined"))
        for name in before:
            eventually(lambda: seats(perch, name))
        assert {name: connections(perch, name) for name in before} == before
