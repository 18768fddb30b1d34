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


def butcher(vni=999998, **more):
    return {"name": "butcher", "circuits": [{"name": "shop", "vni": vni, "switches": ["127.0.0.1"], "addresses": ["10.0.0.1/30"]}], **more}


def holder_of_token(perch, folder, name, *options):
    perch("token", "create", name, "--out", folder / f"{name}.yaml", *options)
    return Perch(folder / f"{name}.yaml")


def test_a_provisioner_undoes_its_change_of_one_customer_and_keeps_anothers_order(perch, tmp_path):
    portal = holder_of_token(perch, tmp_path, "portal", "--role", "provisioner")
    portal("apply", "-f", "-", stdin=document(bakery("10.9.0.0/17")))
    perch("apply", "-f", "-", stdin=document(butcher()))
    assert "--customer" in portal("rollback", exits=1).stderr
    assert "is by admin" in portal("rollback", "--customer", "butcher", exits=1).stderr
    assert "+ static_routes[10.9.0.0/16]" in portal("rollback", "--customer", "bakery", "--check").stdout
    portal("rollback", "--customer", "bakery", "--wait")
    assert route_in_effect(perch) == "10.9.0.0/16" and "butcher" in perch("get", "customers").stdout
    assert "already a rollback" in portal("rollback", "--customer", "bakery", exits=1).stderr
    assert perch("history", "--customer", "butcher").stdout.count("\n") == 2


def test_a_trial_holds_up_no_other_customer_and_no_disable(perch, tmp_path):
    night = holder_of_token(perch, tmp_path, "night", "--role", "operator")
    perch("apply", "-f", "-", "--confirm-within", "1h", stdin=document(bakery("10.9.0.0/17")))
    perch("apply", "-f", "-", "--confirm-within", "1h", stdin=document(butcher()))
    night("disable", "bakery", "10.0.0.2")
    assert "give its number" in perch("confirm", exits=1).stderr
    perch("confirm", "--customer", "butcher")
    perch("rollback", "--customer", "bakery", "--wait")
    assert route_in_effect(perch) == "10.9.0.0/16"
    assert perch.json("get", "customer", "bakery")["config"]["neighbours"][0]["shutdown"]
    assert "unconfirmed" not in perch("status", "--json").stdout


def test_a_reader_changes_nothing_and_a_token_ends_when_it_expires(perch, tmp_path):
    billing = holder_of_token(perch, tmp_path, "billing", "--role", "reader", "--expires", "90d")
    assert "bakery" in billing("get", "customers").stdout and "never" not in billing("whoami").stdout
    for command in (["drain", "host-0"], ["ping", "bakery", "10.0.0.2"], ["disable", "bakery", "shop"],
                    ["patch", "--only", "host", "--run", "true", "--log", tmp_path / "log"]):
        assert "has the role reader" in billing(*command, exits=1).stderr

    brief = holder_of_token(perch, tmp_path, "brief", "--role", "operator", "--expires", "1s")
    time.sleep(1)
    assert "token brief has expired" in brief("status", exits=1).stderr
    assert "expired" in next(row for row in perch("token", "list").stdout.splitlines() if row.startswith("brief"))
    hour = holder_of_token(perch, tmp_path, "hour", "--role", "operator", "--expires", "1h")
    assert "within the window" in hour("patch", "--run", "true", "--until", "+2h", "--dry-run", exits=1).stderr


def test_find_knows_descriptions_numbers_and_addresses(perch):
    circuit = {**butcher()["circuits"][0], "description": "LON/4711 Smithfield", "switches": ["127.0.0.77"]}
    customer = butcher(circuits=[circuit], neighbours=[{"address": "10.0.0.2", "asn": 4200000077}],
                       vpn={"import_targets": ["64999:77"], "export_targets": ["64999:77"]})
    perch("apply", "-f", "-", stdin=document(customer))
    identity = perch.json("get", "customer", "butcher")["config"]["identity"]
    for text in ("lon/4711 s", "4200000077", "AS4200000077", "64999:77", "target:64999:77", identity["address"], identity["rd"], "127.0.0.77"):
        assert [each["name"] for each in perch.json("find", text)["customers"]] == ["butcher"], text
    perch("find", "64999:78", exits=1)


def test_a_folder_is_one_revision_and_all_its_mistakes_are_listed(perch, tmp_path):
    (tmp_path / "more").mkdir()
    first, second = tmp_path / "a.yaml", tmp_path / "more/b.json"
    first.write_text("customers:\n- {name: one, colour: red}\n- {name: two}\n- {name: no name}\n")
    second.write_text("{")
    said = perch("apply", "-f", tmp_path, exits=2).stderr
    assert all(place in said for place in (f"{first}:2: customers[0].colour", f"{first}:4: customers[2].name", f"{second}:")), said

    first.write_text("customers:\n- {name: one}\n- " + json.dumps(butcher(vni=999999)))
    second.write_text(document({**butcher(vni=999999), "name": "grocer"}))
    said = perch("apply", "-f", tmp_path, exits=2).stderr
    assert f"{first}:3: customers[1].circuits[0].vni" in said and f"{second}:1: customers[0].circuits[0].vni" in said, said

    first.write_text(document({"name": "one"}))
    second.write_text(document({"name": "one"}))
    assert f"one is in {first} too" in perch("apply", "-f", first, second, exits=2).stderr
    second.write_text(document(butcher(), bakery(password="<redacted>")))
    assert "customer butcher" in perch("diff", "-f", tmp_path).stdout
    done = perch.json("apply", "-f", tmp_path)
    assert (done["created"], done["unchanged"]) == (["one", "butcher"], 1)


@pytest.mark.parametrize("command", [["rollback", "--only", ""], ["rollback", ""], ["confirm", ""],
                                     ["patch", "--site", "", "--run", "true", "--dry-run"]])
def test_an_empty_variable_does_not_stand_for_the_default(perch, command):
    assert "is empty" in perch(*command, exits=2).stderr


def test_pruning_by_a_folder_passes_over_none_of_its_customers(perch, tmp_path):
    first, second, *rest = perch.json("get", "config")["customers"]
    folder, elsewhere = tmp_path / "site", tmp_path / "elsewhere"
    folder.mkdir()
    elsewhere.mkdir()
    (folder / "linked").symlink_to(elsewhere)
    for file, customers in (elsewhere / "a.yaml", [first]), (folder / "B.YAML", [second]), (folder / "c.yaml", rest):
        file.write_text(document(*customers))
    prune = "apply", "-f", folder, "--prune", "--check"
    assert "0 created, 0 changed, 5 unchanged" in perch(*prune).stdout

    (folder / "c.yaml").write_text(document())
    assert "c.yaml: has no customers" in perch(*prune, exits=2).stderr
    elsewhere.rename(tmp_path / "gone")
    assert "linked: is a link that leads nowhere" in perch(*prune, exits=2).stderr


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
