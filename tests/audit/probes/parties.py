"""What is promised of one party's changes, tokens and bills. Each name begins with its rows of promises.md."""

import json
import re
import time
from pathlib import Path

import yaml
from world import eventually

from .config import paper, revision, targets

API = yaml.safe_load((Path(__file__).parents[3] / "docs/openapi.yaml").read_text())


def holder(probe, name, role, options=""):
    """Makes a token. Returns it, and a `perch` that uses it."""
    file = f"{name}-{time.monotonic_ns()}.yaml"
    probe.site.perch(f"token create {name} --role {role} {options} --out {file}")

    def perch(arguments, *customers):
        script = f"perch --config {file} {arguments} 2>&1 && echo 0 || echo $?"
        *lines, status = probe.world.run(script, stdin=json.dumps({"customers": customers})).splitlines()
        return int(status), "\n".join(lines)

    return yaml.safe_load(probe.world.run(f"cat {file}"))["sites"][0]["token"], perch


def prefix_of(probe, name):
    return probe.site.customer(name)["config"]["static_routes"][0]["prefix"]


def circuit(vni, name="office"):
    return [{"name": name, "vni": vni, "switches": ["192.0.2.240"], "addresses": ["10.99.0.1/30"]}]


def elect_another(probe):
    probe.restart_the_leader()
    eventually(lambda: probe.site.status().get("controllers", {}).get("ready") == 3)


def test_p223_p226_a_patch_that_is_refused_and_one_that_is_killed(probe):
    site = probe.site
    for wrong in ["--until 25:00", "--until 2020-01-01T05:00", "--rack nowhere", "--only router", "--check '('",
                  "--check no-such-program"]:
        status, said = site.attempt(f"patch --run true {wrong}")
        assert status in (1, 2) and not site.json("events --kind drain")["events"], (wrong, said)
    status, said = site.attempt("patch --run true --until +3s --wave-time 1m")
    assert status == 3 and not probe.ask("GET", "drains")[1]["drains"], said

    site.attempt("patch --log killed.log --only host --run 'kill -9 $PPID'")
    elect_another(probe)
    eventually(lambda: "left_drained" in probe.problems(), 20)
    eventually(lambda: probe.ask("GET", "patches")[1]["patches"][0]["outcome"] == "killed", 20)
    killed, earlier = probe.ask("GET", "patches")[1]["patches"][:2]
    assert (killed["patched"], earlier["outcome"]) == ([], "window_ended")
    assert "killed" in site.attempt("patch-report")[1]
    probe.assert_unharmed()


def test_p227_p228_a_provisioner_undoes_only_its_own(probe):
    site = probe.site
    (_, north), (_, south) = holder(probe, "north", "provisioner"), holder(probe, "south", "provisioner")
    assert north("apply -f -", paper("one", "10.1.0.0/24"))[0] == 0
    assert south("apply -f -", paper("two", "10.1.0.0/24"))[0] == 0
    assert north("apply -f -", paper("one", "10.2.0.0/24"))[0] == 0
    norths = revision(probe)
    assert south("apply -f -", paper("two", "10.2.0.0/24"))[0] == 0
    for arguments in "", "--customer two", f"--only {norths + 1}", f"{norths}", f"{norths} --customer two":
        assert north(f"rollback {arguments}")[0] == 1, arguments
    assert site.attempt("rollback")[0] == 1 and revision(probe) == norths + 1

    elect_another(probe)
    assert north("rollback --customer one --wait")[0] == 0
    assert north("rollback --customer one")[0] == 1
    assert (prefix_of(probe, "one"), prefix_of(probe, "two")) == ("10.1.0.0/24", "10.2.0.0/24")
    site.attempt(f"rollback --only {norths}")
    assert revision(probe) == norths + 2

    assert north("apply -f -", paper("one", circuits=circuit(7001)))[0] == 0
    assert north("apply --wait -f -", paper("one"))[0] == 0
    assert south("apply --wait -f -", paper("two", circuits=circuit(7001)))[0] == 0
    status, said = north("rollback --customer one")
    assert status != 0 and "7001" in said, said
    probe.assert_unharmed()


def test_p229_trials_side_by_side(probe):
    site, acme = probe.site, probe.site.customer("acme")["config"]
    probe.store(paper("one", circuits=circuit(7001), vpn=targets("64500:77")), paper("two"), paper("three"),
                options="--wait")
    assert probe.store(paper("one", "10.1.0.0/24"), options="--wait --confirm-within 10s")[0] == 0
    assert probe.store(acme | {"description": "tried"}, options="--confirm-within 10s")[0] == 0
    assert probe.store(paper("two", "10.2.0.0/24"), options="--confirm-within 10s")[0] == 0
    assert site.attempt("confirm")[0] != 0 and site.attempt("confirm --customer two")[0] == 0
    for thief in paper("three", circuits=circuit(7001)), paper("three", vpn=targets("64500:77")), paper("one"):
        assert probe.store(thief)[0] != 0, thief
    assert probe.store(paper("three", "10.3.0.0/24"))[0] == 0
    site.perch(f"disable acme {acme['neighbours'][0]['address']}")
    elect_another(probe)
    eventually(lambda: "unconfirmed" not in probe.problems(), 30)
    assert [prefix_of(probe, name) for name in ("one", "two", "three")] == ["10.9.0.0/24", "10.2.0.0/24", "10.3.0.0/24"]
    now = site.customer("acme")["config"]
    assert now["neighbours"][0]["shutdown"] and "description" not in now
    assert site.customer("one")["config"]["circuits"][0]["vni"] == 7001


def test_p230_a_reader_changes_nothing(probe):
    token, reader = holder(probe, "billing", "reader")
    acme = probe.site.customer("acme")["config"]
    probe.store(acme | {"neighbours": [each | {"md5_password": "secret-word"} for each in acme["neighbours"]]})
    before, tried = revision(probe), 0
    for path, methods in API["paths"].items():
        name = "acme" if "customers" in path or "tenants" in path else "host-0"
        path = re.sub(r"{\w+}", name, path.removeprefix("/v1/"))
        for method in set(methods) & {"post", "put", "delete"}:
            tried += 1
            assert probe.ask(method.upper(), path, {"nodes": ["host-0"]}, token)[0] == 403, (method, path)
    assert tried > 15 and revision(probe) == before
    for arguments in "token list", "backup b", "audit", "ping acme 10.0.1.2", "capture acme --timeout 1s >/dev/null":
        assert reader(arguments)[0] == 1, arguments
    for arguments in "get config", "get customer acme", f"history {before}", "show peers acme", "events", "find acme":
        status, said = reader(arguments)
        assert status == 0 and "secret-word" not in said, (arguments, said)


def test_p231_a_token_expires(probe):
    site, began = probe.site, time.monotonic()
    token, _ = holder(probe, "visitor", "admin", "--expires 30s")
    assert probe.ask("DELETE", "tokens/admin", token=token)[0] == 409
    follower = probe.world.start("follower", "perch --config visitor-*.yaml events --follow")
    site.perch("backup with-visitor.backup")
    elect_another(probe)
    assert "token_expiring" not in probe.problems() and probe.ask("GET", "whoami", token=token)[0] == 200
    eventually(lambda: "token_expiring" in probe.problems(), 30)
    eventually(lambda: probe.ask("GET", "whoami", token=token)[0] == 401, 5)
    assert 29 < time.monotonic() - began < 33
    eventually(lambda: not follower.running(), 35)
    site.perch("restore with-visitor.backup --replace")
    elect_another(probe)
    assert probe.ask("GET", "whoami", token=token)[0] == 401 and "token_expiring" not in probe.problems()
    assert holder(probe, "visitor", "reader")[1]("whoami")[0] == 0 and probe.ask("GET", "whoami", token=token)[0] == 401


def test_p232_p233_another_tenant_is_another_customer(probe):
    site = probe.site
    probe.store(paper("shop", tenant="seller", circuits=circuit(7001), vpn=targets("64500:77")), options="--wait")
    token, _ = holder(probe, "shops", "customer", "--customer shop")
    first = site.customer("shop")

    def may_read():
        return probe.ask("GET", "customers/shop", token=token)[0] == 200

    site.perch("rename-tenant seller vendor --wait")
    site.perch("rename-tenant acme acme-group --wait")
    assert may_read() and site.customer("shop")["id"] == first["id"]
    assert probe.store(paper("shop", tenant="buyer", circuits=circuit(7001), vpn=targets("64500:77")))[0] != 0
    assert probe.store(paper("shop", tenant="vendor", circuits=circuit(7002)), options="--keep-tokens --wait")[0] == 0
    assert may_read()
    assert probe.store(paper("shop", tenant="buyer", circuits=circuit(7002)), options="--wait")[0] == 0
    sold = site.customer("shop")
    assert not may_read() and sold["id"] != first["id"]
    assert sold["config"]["identity"]["label"] != first["config"]["identity"]["label"]

    token, _ = holder(probe, "buyers", "customer", "--customer shop")
    assert may_read() and probe.store(paper("shop", tenant="buyer", circuits=circuit(7003)), options="--wait")[0] == 0
    assert not may_read()
    site.perch("rollback --customer shop")
    assert not may_read()
    probe.assert_unharmed()


def test_p235_a_shared_service_says_whose_addresses_are_whose(probe):
    def service(*terms):
        vpn = targets("64500:77", "north", "south") | ({"import_policy": "whose"} if terms else {})
        return paper("service", vpn=vpn, policies=[{"name": "whose", "terms": list(terms) or [{"action": "accept"}]}])

    def term(tenant, prefix):
        return {"match": {"tenants": [tenant], "prefixes": [prefix]}}

    overlapping = service(term("north", "10.0.0.0/8 le 24"), term("south", "10.2.0.0/16"))
    for unsafe in service(), service({"action": "accept"}), overlapping:
        assert probe.store(unsafe)[0] != 0, unsafe
    status, said = probe.store(service(term("north", "10.1.0.0/16"), term("south", "10.2.0.0/16")), options="--wait")
    assert status == 0, said


def scraped(probe):
    connection = probe.site.connect(probe.site.status()["leader"])
    connection.request("GET", "/v1/metrics/circuits", headers={"Authorization": f"Bearer {probe.site.admin['token']}"})
    lines = connection.getresponse().read().decode().splitlines()
    return {key: float(value) for key, value in (line.rsplit(" ", 1) for line in lines if line[:1] != "#")}


def received(probe, customer, name):
    return scraped(probe).get(f'perch_circuit_received_packets_total{{customer="{customer}",circuit="{name}"}}', 0)


def test_p237_a_gate_that_is_lost_with_no_leader_costs_under_a_second_of_counts(probe):
    site, gate = probe.site, probe.site.seats("acme")["gate"]
    before, sent_before = received(probe, "acme", "acme0"), len(probe.traffic.times)
    site.kill(*site.names("controller"))
    time.sleep(6)
    site.kill(gate)
    time.sleep(2)
    for name in *site.names("controller"), gate:
        site.start(name)
    probe.wait_until_well()
    sent_after = len(probe.traffic.times)
    counted = received(probe, "acme", "acme0") - before
    assert sent_after - sent_before - 200 < counted < len(probe.traffic.times) - sent_before + 200  # of 200 a second


def test_p238_counters_stay_with_their_names(probe):
    site, acme = probe.site, probe.site.customer("acme")["config"]
    time.sleep(2)
    least = received(probe, "acme", "acme0")
    renamed = [acme["circuits"][0] | {"name": "renamed"}, acme["circuits"][1]]
    assert probe.store(acme | {"circuits": renamed}, options="--wait")[0] == 0
    time.sleep(2)
    last = received(probe, "acme", "acme0")
    assert last >= least > 0
    site.move("acme", "gate")
    assert received(probe, "acme", "acme0") == last
    site.perch("rollback --wait")
    time.sleep(2)
    least = received(probe, "acme", "acme0")
    assert least > last

    site.perch("delete customer acme")
    eventually(lambda: received(probe, "acme", "acme0") >= least, 5)
    last = received(probe, "acme", "acme0")
    time.sleep(3)
    site.kill(*site.addresses)
    for name in site.addresses:
        site.start(name)
    eventually(lambda: site.status().get("controllers", {}).get("ready") == 3)
    assert received(probe, "acme", "acme0") == last
    assert probe.store(paper("acme", circuits=circuit(7001, "acme0")), options="--wait")[0] == 0
    former = {key: value for key, value in scraped(probe).items() if "acme0" in key and "deleted" in key}
    assert [value for key, value in former.items() if "received_packets" in key] == [last]


def test_p247_folders_and_finding(probe):
    site, before = probe.site, revision(probe)
    files = {"one": paper("one", description="Fish shop", circuits=circuit(7001), vpn=targets("64500:77")),
             "two": paper("two", "10.0.0.0/33"), "three": paper("three", max_path=2)}
    probe.world.run("mkdir -p all/more")
    for name, customer in files.items():
        folder = "all/more" if name == "two" else "all"
        probe.world.run(f"cat > {folder}/{name}.json", stdin=json.dumps({"customers": [customer]}))
    status, said = site.attempt("apply -f all")
    assert status == 2 and "two.json" in said and "three.json" in said and revision(probe) == before, said
    probe.world.run("sed -i s/33/24/ all/more/two.json; sed -i s/max_path/max_paths/ all/three.json")
    assert site.attempt("apply -f all")[0] == 0 and revision(probe) == before + 1
    address = site.customer("one")["config"]["identity"]["address"]
    for search in "fish", "7001", "64500:77", "192.0.2.240", "10.99.0.2", address:
        status, said = site.attempt(f"find {search}")
        assert status == 0 and "one" in said and "zenith" not in said, (search, said)
    assert "zenith" in site.perch("find AS65001")
