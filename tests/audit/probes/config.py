"""What is promised of documents, revisions and tokens. Each name begins with its rows of tests/audit/promises.md."""

import hashlib
import json
import time

from world import eventually


def paper(name, prefix="10.9.0.0/24", **more):
    return {"name": name, "static_routes": [{"prefix": prefix}]} | more


def targets(target, *shared_with):
    shared = {"shared_targets": [{"target": target, "with": list(shared_with)}]} if shared_with else {}
    return {"import_targets": [target], "export_targets": [target]} | shared


def revision(probe):
    return probe.ask("GET", "history")[1]["revision"]


def test_p32_p36_p76_p130_p169_documents(probe):
    site, before = probe.site, revision(probe)
    assert site.attempt("apply -f -", stdin=site.perch("get config"))[0] == 0
    config = site.customer("acme")["config"]
    for mistake in [{"hold_s": 0}, {"hold_s": 2}, {"holds": 9}]:
        status, said = probe.store(config | {"neighbours": [config["neighbours"][0] | mistake]})
        assert status == 2 and "neighbours[0]" in said, said
    status, said = site.attempt("apply -f -", stdin="customers:\n  - name: a\n    max_paths: 2\n    max_paths: 3\n")
    assert status == 2 and ":4:" in said and "max_paths" in said, said
    assert revision(probe) == before

    patient = config | {"neighbours": [each | {"hold_s": 3000, "md5_password": "secret-word"} for each in config["neighbours"]]}
    document = json.dumps({"customers": [patient]})
    for shown in site.attempt("diff -f -", stdin=document)[1], probe.store(patient, options="--wait")[1] + site.perch(f"history {before + 1}"):
        assert "hold_s" in shown and "3000" in shown and "md5_password" in shown and "secret-word" not in shown, shown
    assert site.attempt("apply -f -", stdin=site.perch("get customer acme"))[0] == 0 and revision(probe) == before + 1
    site.perch("backup first.backup")
    assert probe.world.run("stat -c %a first.backup; grep -o secret-word first.backup").split() == ["600", "secret-word", "secret-word"]

    first = probe.ask("POST", "apply?request_id=once", {"customers": [paper("one")]})
    probe.store(paper("one", "10.8.0.0/24"))
    probe.restart_the_leader()
    eventually(lambda: bool(site.status().get("leader")))
    assert probe.ask("POST", "apply?request_id=once", {"customers": [paper("one")]}) == first
    assert site.customer("one")["config"]["static_routes"] == [{"prefix": "10.8.0.0/24"}]


def test_p33_p34_p38_p117_going_back(probe):
    site, token = probe.site, "perch_" + "7" * 64
    assert probe.store(paper("one", vpn=targets("64500:77")))[0] == 0
    body = {"name": "ones", "role": "customer", "customer": "one", "sha256": hashlib.sha256(token.encode()).hexdigest()}
    assert probe.ask("POST", "tokens", body)[0] == probe.ask("GET", "customers/one", token=token)[0] == 200
    had, with_one = site.customer("one")["config"], revision(probe)
    site.perch("backup with-one.backup")
    site.perch("delete customer one")
    assert probe.store(paper("thief", vpn=targets("64500:77")))[0] != 0
    probe.store(paper("two"))
    site.perch(f"rollback {with_one} --wait")
    assert site.customer("one")["config"] == had and probe.ask("GET", "customers/two")[0] == 404
    assert probe.ask("GET", "customers/one", token=token)[0] in (401, 403, 404)

    probe.store(paper("one", "10.7.0.0/24", vpn=targets("64500:77")), options="--confirm-within 6s")
    began = time.monotonic()
    assert probe.store(paper("one", "10.6.0.0/24"))[0] == 1 and probe.store(paper("two"))[0] == 0
    probe.restart_the_leader()
    eventually(lambda: site.customer("one")["config"] == had, 20)
    assert time.monotonic() - began > 5 and probe.ask("GET", "customers/two")[0] == 200
    assert site.attempt("restore with-one.backup")[0] == 1 and site.attempt("restore with-one.backup --replace --wait")[0] == 0
    assert probe.ask("DELETE", "tokens/admin")[0] == 409
    probe.assert_unharmed()


def test_p30_p129_a_change_that_cannot_arrive_is_named(probe):
    """The customer's four nodes reach no other."""
    site = probe.site
    config = site.customer("acme")["config"] | {"static_routes": [{"prefix": "10.61.0.0/24"}]}
    with probe.isolated(*site.seats("acme").values()):
        assert probe.store(config, options="--wait --timeout 5s")[0] == 1
        assert any("acme" in each["customers"] for each in probe.problems().values()), probe.problems()
        assert site.customer("acme")["revision_in_effect"] < site.customer("acme")["revision"]
    eventually(lambda: "10.61.0.0/24" in probe.reflector.prefixes(), 15)


def test_p42_p87_p166_without_a_majority(probe):
    site = probe.site
    site.kill("controller-0")
    assert probe.store(paper("one"))[0] == 0
    site.kill("controller-1")
    eventually(lambda: probe.ask("GET", "status", via="controller-2")[1].get("verdict") == "no_leader", 10)
    for name in "controller-0", "controller-1":
        probe.world.run(f"find /run/{name} -mindepth 1 -delete")
        site.start(name)
    time.sleep(8)
    status, said = probe.store(paper("two"))
    assert status == 1 and "perch: refused:" in said, said
    assert site.attempt("status")[0] == 1
    probe.assert_unharmed()


def test_p111_p150_p155_the_largest_configs(probe):
    """Each is either refused, or costs the other customers nothing."""
    def offices(count):
        return {"circuits": [{"name": f"c{n}", "vni": 50000 + n, "switches": ["198.18.0.250"],
                              "addresses": [f"10.{100 + n // 256}.{n % 256}.1/30"]} for n in range(count)],
                "neighbours": [{"address": f"10.{100 + n // 256}.{n % 256}.2", "asn": 65001, "import_policy": "all",
                                "export_policy": "all"} for n in range(count)],
                "policies": [{"name": "all", "terms": [{"action": "accept"}]}]}

    ranges = {"prefix_lists": [{"name": "long", "prefixes": [f"20.{n >> 8}.{n & 255}.0/24 le 32" for n in range(50000)]}]}
    statics = {"static_routes": [{"prefix": f"30.{n >> 8}.{n & 255}.0/24"} for n in range(10000)]}
    large = {"name": "large", "preferred_host": probe.site.customer("acme")["owner"]}
    for part in offices(1024), ranges, statics:
        status, said = probe.store(large | part, options="--wait --timeout 40s")
        assert status == 0, said
    assert probe.store(large | offices(1025))[0] == 2
    assert probe.store(large | offices(1024) | ranges | statics, options="--wait --timeout 40s")[0] in (0, 2)
    time.sleep(1)
    probe.assert_unharmed()
    assert not probe.site.crashed()
