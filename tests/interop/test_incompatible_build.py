"""Builds name themselves, and one that cannot work with the site is refused by that name."""

import json
import re
from contextlib import closing

from backbone import Backbone
from routers import Bird
from test_patching import Machines, patch, stop
from world import BIN, eventually


def builds(site):
    return {node["name"]: node["build"] for node in site.json("nodes")["nodes"]}


def status(site):
    return json.loads(site.perch("status --json", check=False))


def test_a_patch_stops_at_a_node_that_returns_with_an_incompatible_build(world, monkeypatch):
    with closing(Backbone(world, Bird)) as backbone:
        backbone.add_customer("acme").add_router(65001)
        backbone.start()
        site = backbone.site
        ours = world.run("perchd --version").split()[1]
        assert re.fullmatch(r"[\d.]+\+[0-9a-f]{8}", ours) and set(builds(site).values()) == {ours}

        def start_other_build(name):
            site.processes[name] = world.start(
                name, f"{BIN.parent}/tests/incompatible_perchd host --config {world.folder}/site/{name}/node.yaml")

        with closing(Machines(site)) as machines, monkeypatch.context() as patched:
            patched.setattr(site, "start", start_other_build)
            later = f"$({BIN.parent}/tests/incompatible_perchd --version)"
            for version, name in (later, "9.0.0+0"), ("perchd 0.1.0", "0.1.0"):
                code, said = patch(site, f'--only host --to "{version}"')
                assert code == 1 and f"build {name} " in said and "nothing was touched" in said, said
            assert not machines.names() and "drain" not in site.perch("events")

            code, said = patch(site, "--only host")
        (host,) = machines.names()
        assert code == 1 and "is patched" not in said and f"{host} speaks formats" in said and "9.0.0+0" in said
        assert builds(site)[host] == "9.0.0+0"
        assert [each["nodes"] for each in status(site)["problems"] if each["kind"] == "incompatible_build"] == [[host]]

        stop(site, host)
        world.run(f"echo 'newest_format: 4' >>site/{host}/node.yaml")  # as a file of release 0.1.0 may say
        site.start(host)
        eventually(lambda: builds(site)[host] == ours and status(site)["verdict"] == "healthy")
