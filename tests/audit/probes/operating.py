"""What is promised of drains, moves and the operator's other commands."""

import signal
import time

import pytest
from world import eventually


def node(probe, name):
    return next(each for each in probe.site.json("nodes")["nodes"] if each["name"] == name)


def test_p53_p56_p59_p124_p162_p171_a_drain_and_its_records(probe):
    site = probe.site
    for part in "owner", "gate", "owner":
        site.move("acme", part)
    pauses = [each["pause_s"] for each in probe.ask("GET", "events?customer=acme")[1]["events"] if "pause_s" in each]
    assert pauses and max(pauses) < 0.05
    assert all(each["cause"] for each in probe.ask("GET", "events")[1]["events"] if each["kind"] == "moved")
    host = site.customer("acme")["owner"]
    site.perch(f"drain {host}")
    assert site.attempt(f"move acme --to {host}")[0] == 1
    time.sleep(2)
    moves = probe.ask("GET", "moves")[1]["moves"]
    site.kill(host)
    probe.restart_the_leader()
    site.start(host)
    eventually(lambda: node(probe, host)["state"] == "up")
    assert probe.ask("GET", "moves")[1]["moves"] >= moves >= 3
    probe.assert_unharmed()
    site.kill(site.customer("acme")["shadow"])  # which leaves two other hosts
    time.sleep(5)
    assert node(probe, host)["drain"]["state"] == "done" and node(probe, host)["holds"] == 0
    assert probe.ask("GET", "config", token="perch_" + "0" * 64)[0] == 401
    time.sleep(1)
    entries = probe.ask("GET", "audit")[1]["entries"]
    assert any("drain" in each["request"] and (each["who"], each["status"]) == ("admin", 200) and each["from"] for each in entries)
    assert any(each["status"] == 401 for each in entries)


def test_p48_a_node_that_others_hear_cannot_be_fenced(probe):
    site = probe.site
    owner = site.customer("acme")["owner"]
    with probe.cut([owner], site.names("controller")):
        for _ in range(6):
            time.sleep(1)
            assert site.attempt(f"fence {owner}")[0] == 1
            assert not any("fence" in each.get("command", "") for each in probe.problems().values())
    probe.assert_unharmed()


def test_p57_a_drain_names_lost_sessions_across_an_election(probe):
    site = probe.site
    seats, router = site.seats("acme"), probe.customers[0].links[0].router
    others = [name for name in site.names("host") if name != seats["owner"]]
    for name in others:
        site.processes[name].signal(signal.SIGSTOP)
    assert probe.ask("POST", "drain", {"nodes": [seats["owner"]]})[0] == 200
    router.kill()
    probe.restart_the_leader()
    time.sleep(1)
    for name in others:
        site.processes[name].signal(signal.SIGCONT)
    eventually(lambda: site.customer("acme")["owner"] != seats["owner"], 30)
    status, said = site.attempt(f"drain {seats['owner']} --timeout 40s")
    assert status == 1 and "acme" in said and "session" in said, said


def test_p58_p132_a_drain_that_cannot_go_on_says_why(probe):
    site = probe.site
    hosts = " ".join(site.names("host"))
    assert site.attempt(f"drain {hosts} --dry-run")[0] == 1
    began = time.monotonic()
    status, said = site.attempt(f"drain {hosts}")
    assert status == 1 and "acme" in said and time.monotonic() - began < 15, said
    site.perch(f"undrain {hosts}")
    probe.assert_unharmed()


def test_p60_p63_p165_drains_side_by_side_then_sigterm_and_a_refill(probe):
    site = probe.site
    seats = site.seats("acme")
    for name in seats["owner"], seats["shadow"], seats["gate"]:
        assert probe.ask("POST", "drain", {"nodes": [name]})[0] == 200
    names = " ".join([seats["owner"], seats["shadow"], seats["gate"]])
    site.perch(f"drain {names} --timeout 30s")
    site.perch(f"undrain {names}")
    for seat in "owner", "gate", "shadow", "standby":
        name = site.seats("acme")[seat]
        process = site.processes[name]
        probe.world.run(f"kill -TERM $(pgrep -f '^perchd .*/{name}/node.yaml')")
        assert process.wait() == 0
        site.start(name)
        eventually(lambda: node(probe, name)["state"] == "up" and "drain" not in node(probe, name), 10)
        eventually(lambda: site.status()["verdict"] == "healthy")
    probe.store(*({"name": f"paper-{n}"} for n in range(22)), options="--wait")
    favourite, emptied = [name for name in site.names("host") if name != site.customer("acme")["owner"]][:2]
    probe.store(site.customer("zenith")["config"] | {"preferred_host": favourite}, options="--wait")
    eventually(lambda: site.customer("zenith")["owner"] == favourite)
    site.perch(f"drain {emptied}")
    site.perch(f"undrain {emptied}")
    site.perch(f"refill {emptied}")
    eventually(lambda: node(probe, emptied)["owners"] >= 5, 30)
    assert site.customer("zenith")["owner"] == favourite
    probe.assert_unharmed()


def test_p62_a_dead_patchs_claim_lapses(probe):
    began = time.monotonic()
    assert probe.ask("POST", "patch/first", {"note": "dead"})[0] == 200
    eventually(lambda: probe.ask("POST", "patch/second", {"note": "next"})[0] == 200, 40)
    assert time.monotonic() - began > 29


@pytest.mark.parametrize("list_", ["damaged", "foreign", "older"])
def test_p123_p168_a_revocation_is_not_taken_back(probe, list_):
    site, run = probe.site, probe.world.run
    first, second = [name for name in site.names("host") if name not in site.seats("acme").values()]

    def hand_out(file):
        for name in site.addresses:
            run(f"cp {file} site/{name}/new && mv site/{name}/new site/{name}/revoked.pem")

    run(f"perch revoke site {first}; cp site/revoked.pem older; perch revoke site {second}; head -c 200 older > damaged")
    run("perch init other --site test --controller c=192.0.2.1 --host h=192.0.2.2 --io i=192.0.2.3; perch revoke other h; cp other/revoked.pem foreign")
    hand_out("site/revoked.pem")
    eventually(lambda: node(probe, second)["state"] != "up", 5)
    hand_out(list_)
    time.sleep(5)
    assert node(probe, second)["state"] != "up" and site.crashed() in ([], [first], [second], [first, second])
