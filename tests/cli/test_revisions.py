"""Changing config with the real `perch`, on a running site."""

import json
import stat
import subprocess
import time

import pytest
from perch_program import Perch


def bakery(route="10.9.0.0/16", password="sesame", **more):
    return {"name": "bakery",
            "circuits": [{"name": "shop", "vni": 999999, "switches": ["127.0.0.1"], "addresses": ["10.0.0.1/30"]}],
            "neighbours": [{"address": "10.0.0.2", "asn": 65001, "md5_password": password}],
            "static_routes": [{"prefix": route, "via": ["10.0.0.2"]}], **more}


def document(*customers):
    return json.dumps({"customers": customers})


def route_in_effect(perch):
    return perch.json("show", "fib", "bakery", "10.9.1.1")["fib"][0]["prefix"]


@pytest.fixture
def perch(running_site):
    revision = running_site.json("apply", "-f", "-", "--wait", stdin=document(bakery()))["revision"]
    yield running_site
    running_site("rollback", revision, "--wait")
    for name in (f"branch-{i}" for i in range(4)):
        assert [peer["resets"] for peer in running_site.json("show", "peers", name)["peers"]] == [0] * 4


def test_diff_and_check_show_a_change_without_making_it(perch):
    before = perch("history").stdout
    changed = document(bakery("10.9.0.0/17", password="barley"))
    diff = perch("diff", "-f", "-", stdin=changed).stdout
    assert "- static_routes[10.9.0.0/16].via: 10.0.0.2\n" in diff and "+ static_routes[10.9.0.0/17].via" in diff
    assert "+ neighbours[10.0.0.2].md5_password: <redacted>" in diff and "sesame" not in diff and "barley" not in diff
    assert "bakery would be changed" in perch("apply", "-f", "-", "--check", stdin=changed).stdout
    assert perch("diff", "-f", "-", stdin=document(bakery())).stdout == ""
    assert perch("history").stdout == before


@pytest.mark.parametrize("interval_ms, is_too_fast", [(50, True), (100, False)])
def test_apply_warns_of_bfd_that_a_failover_would_break(perch, interval_ms, is_too_fast):
    neighbours = [{"address": "10.0.0.2", "asn": 65001, "bfd": {"interval_ms": interval_ms}}]
    done = perch("apply", "-f", "-", "--check", stdin=document(bakery(neighbours=neighbours)))
    assert ("the BFD timers of bakery are too fast" in done.stderr) == is_too_fast


def test_a_change_is_in_the_history_and_can_be_rolled_back(perch):
    changed = document(bakery("10.9.0.0/17"))
    diff = perch("diff", "-f", "-", stdin=changed).stdout
    number = perch.json("apply", "-f", "-", "--wait", "-m", "ticket 4711", stdin=changed)["revision"]
    revision, when, *rest = perch("history").stdout.splitlines()[-1].split()
    assert (int(revision), " ".join(rest)) == (number, "admin apply 1 changed - ticket 4711")
    assert when.startswith(time.strftime("%Y-", time.gmtime()))

    assert "+ static_routes[10.9.0.0/16]" in perch("rollback", "--check").stdout
    assert route_in_effect(perch) == "10.9.0.0/17"
    perch("rollback", "--wait")
    assert route_in_effect(perch) == "10.9.0.0/16"
    assert perch("history", number).stdout.endswith(diff)


def test_a_repeated_rollback_does_not_undo_the_first(perch):
    bad = perch.json("apply", "-f", "-", stdin=document(bakery("10.9.0.0/17")))["revision"]
    perch("rollback", "--wait")
    assert f"run: perch rollback {bad}" in perch("rollback", exits=1).stderr
    assert route_in_effect(perch) == "10.9.0.0/16"
    perch("rollback", bad, "--wait")
    assert route_in_effect(perch) == "10.9.0.0/17"


def test_of_several_edits_of_the_same_printout_exactly_one_is_stored(perch, tmp_path):
    printed = perch("get", "customer", "bakery").stdout
    files = {length: tmp_path / f"{length}.yaml" for length in range(17, 22)}
    for length, file in files.items():
        file.write_text(printed.replace("10.9.0.0/16", f"10.9.0.0/{length}"))
    editors = {length: subprocess.Popen(perch.command("apply", "-f", file), env=perch.environment)
               for length, file in files.items()}
    [winner] = [length for length, editor in editors.items() if editor.wait() == 0]

    perch("apply", "-f", files[winner], "--wait")
    assert route_in_effect(perch) == f"10.9.0.0/{winner}"
    loser = next(file for length, file in files.items() if length != winner)
    assert "bakery was changed in revision" in perch("apply", "-f", loser, exits=1).stderr
    perch("apply", "-f", loser, "--force")


def test_a_change_is_undone_unless_it_is_confirmed(perch):
    perch("apply", "-f", "-", "--confirm-within", "1h", "--wait", stdin=document(bakery("10.9.0.0/17")))
    assert f"perch confirm {json.loads(perch('status', '--json').stdout)['revision']}" in perch("status").stdout
    perch("confirm")

    perch("apply", "-f", "-", "--confirm-within", "1s", stdin=document(bakery("10.9.0.0/18")))
    deadline = time.monotonic() + 60
    while "was not confirmed" not in perch("history").stdout or route_in_effect(perch) != "10.9.0.0/17":
        assert time.monotonic() < deadline
        time.sleep(0.1)
    assert "rolled back" in perch("confirm", exits=1).stderr


def test_a_backup_is_private_and_restores_identities_and_passwords(perch, tmp_path):
    file = tmp_path / "site.backup"
    perch("token", "create", "night-shift", "--role", "operator", "--out", tmp_path / "operator.yaml")
    operator = Perch(tmp_path / "operator.yaml")
    operator("backup", file, exits=1)
    perch("backup", file)
    operator("restore", file, "--replace", exits=1)
    assert stat.S_IMODE(file.stat().st_mode) == 0o600

    perch("delete", "customer", "bakery")
    perch("apply", "-f", "-", stdin=document({"name": "newcomer"}))
    assert "--replace" in perch("restore", file, exits=1).stderr
    assert "newcomer deleted" in perch("restore", file, "--replace", "--wait").stdout
    perch("backup", tmp_path / "again")
    customers = json.loads((tmp_path / "again").read_text())["customers"]
    assert customers == json.loads(file.read_text())["customers"] and "sesame" in str(customers)


def test_a_prefix_list_of_10000_entries_takes_effect(perch):
    def with_list(prefixes):
        return document(bakery(prefix_lists=[{"name": "ours", "prefixes": prefixes}], vpn={"export_policy": "out"},
                               policies=[{"name": "out", "terms": [{"match": {"prefix_list": "ours"}}]}]))

    others = [f"11.{i // 256}.{i % 256}.0/24" for i in range(9_999)]
    perch("apply", "-f", "-", "--wait", stdin=with_list(others))
    assert perch("diff", "-f", "-", stdin=with_list([*others, "10.9.0.0/16"])).stdout == (
        "customer bakery\n+ prefix_lists[ours].prefixes: 10.9.0.0/16\n\n")
    perch("apply", "-f", "-", "--wait", stdin=with_list([*others, "10.9.0.0/16"]))
    perch("move", "bakery")
