"""`perch patch --by rack` on real processes, while BIRDs with a hold time of 3 s look on."""

import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from backbone import Backbone
from routers import Bird
from test_patching import Machines, all_well, patch
from world import eventually

RACKS = 5


def rack_of(node):
    return int(node.split("-")[1]) % RACKS


@pytest.fixture
def backbone(world):
    with closing(Backbone(world, Bird, hold_s=3, hosts=RACKS, io_nodes=RACKS, controllers=3, racks=RACKS)) as backbone:
        backbone.add_customer("near").add_router(65001)
        backbone.add_customer("far").add_router(65002)
        for number in range(8):
            backbone.add_customer(f"idle-{number}")
        backbone.start()
        eventually(lambda: all_well(backbone.site))
        yield backbone


@pytest.fixture
def machines(backbone):
    with closing(Machines(backbone.site)) as machines:
        yield machines


def test_five_racks_are_patched_in_five_waves_through_the_loss_of_another(backbone, machines):
    site, folder = backbone.site, backbone.world.folder
    leader = site.json("status")["leader"]
    planned = site.json("patch --by rack --run true --dry-run")["steps"]
    assert len({(step["wave"], step["rack"]) for step in planned}) == RACKS

    # The first wave's commands wait, so that the rack is lost while that wave is out of service.
    command = f"touch began; until test -e lost; do sleep 0.05; done; {Machines.COMMAND}"
    with ThreadPoolExecutor() as pool:
        patching = pool.submit(site.perch, f"patch --by rack --json --timeout 60 --run '{command}'")
        try:
            eventually((folder / "began").exists)
            site.kill("host-3", "io-3")
        finally:
            (folder / "lost").touch()
        eventually(lambda: len(machines.names()) == 3 and not any("drain" in n for n in site.json("nodes")["nodes"]))
        eventually(lambda: all_well(site))
        assert len(machines.names()) == 3, "the next wave waits for the lost rack"
        site.start("host-3")
        site.start("io-3")
        (report,) = json.loads(patching.result())["sites"]

    assert sorted(machines.names()) == sorted(site.addresses)
    assert [rack_of(name) for name in machines.names()] == [rack_of(step["node"]) for step in planned]
    assert rack_of(machines.names()[-1]) == rack_of(leader)
    assert all(nodes[name].get("holds", 0) == 0 for name, nodes in machines.restarted)
    assert (report["waves"], report["customers"], report["other_resets"]) == (RACKS, 10, {})
    assert report["moves"] >= 20 and report["longest_pause_s"] > 0
    backbone.assert_no_reset()


def test_two_nights_with_a_trial_rack_a_window_that_ends_and_a_check_that_fails(backbone, machines):
    site, folder = backbone.site, backbone.world.folder
    racks = {node["name"]: node["rack"] for node in site.json("nodes")["nodes"]}
    look = 'perch --config site/admin.yaml --json nodes >"seen-$1"'
    (folder / "check").write_text(f"#!/bin/sh\n{look}\ntest ! -e broken\n")
    (folder / "check").chmod(0o755)

    def run(options, exits):
        status, output = patch(site, f"--by rack --check './check {{rack}}' {options}")
        assert status == exits and not any("drain" in node for node in site.json("nodes")["nodes"]), output
        (report,) = site.json("patch-report")["patches"]
        assert sorted(report["patched"]) == sorted(machines.names())
        assert sorted(report["patched"] + report["left"]) == sorted(site.addresses)
        return report

    trial = run(f"--rack {racks['host-4']} --soak 2s --until +1h", 0)
    assert trial["outcome"] == "racks_finished" and sorted(machines.names()) == ["host-4", "io-4"]
    seen = json.loads((folder / f"seen-{racks['host-4']}").read_text())["nodes"]
    assert next(node["owners"] for node in seen if node["name"] == "host-4") > 0, "an empty host proves nothing"

    # The allowance fits into the window once, and no longer after a soak.
    first_night = run("--resume --soak 10s --wave-time 10m --until +619s", 3)
    assert (first_night["outcome"], first_night["waves"], first_night["overran_s"]) == ("window_ended", 2, 0)

    (folder / "broken").touch()
    failed = run("--resume --until +1h", 1)
    assert (failed["outcome"], failed["waves"]) == ("failed", 3) and "exited with 1" in failed["reason"]
    assert run("--resume", 1)["patched"] == failed["patched"], "the check is repeated first"

    (folder / "broken").unlink()
    last = run("--resume --until +1h", 0)
    assert (last["outcome"], last["run"], last["waves"], last["other_resets"]) == ("finished", 5, RACKS, {})
    assert last["worst_interruption_s"] > 0 and last["worst_interrupted"]
    assert len(site.json("patch-report --all")["patches"]) == 5, "the reports outlive their leader"
    backbone.assert_no_reset()


def test_a_site_that_could_not_lose_another_rack_is_left_alone(world):
    with closing(Backbone(world, Bird, hosts=4, io_nodes=4, racks=2)) as backbone:
        backbone.add_customer("near")
        backbone.start()
        eventually(lambda: all_well(backbone.site))
        status, output = patch(backbone.site, "--by rack --only host,io", "exit 7")
        assert status == 1 and "no room to lose a rack" in output and "Nothing was touched" in output, output
        assert "exited with 7" in patch(backbone.site, "--by rack --only host,io --allow-short", "exit 7")[1]
