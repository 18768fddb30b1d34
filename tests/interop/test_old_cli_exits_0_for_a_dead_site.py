"""`perch status` of the last release must not exit 0, or call a fleet healthy, while an upgraded site serves nobody."""

import json
import time

import pytest
import yaml
from api_requests import SITE
from earlier_builds import RELEASE_0_2_1, programs_of
from night_shift import start_acme
from perch_site import Site

pytestmark = pytest.mark.long


@pytest.mark.parametrize("is_new", [True, False], ids=["upgraded_site", "control_old_site"])
def test_all_hosts_and_io_nodes_lose_power(world, is_new):
    old = programs_of(RELEASE_0_2_1)
    _, site, acme = start_acme(world, perchd="perchd" if is_new else f"{old}/perchd", fast_path="udp")
    other = Site(world, folder="other", perchd=f"{old}/perchd", fast_path="udp")
    core = SITE["core"] | {"subnet": "100.65.0.0/16", "sandbox_addresses": "100.65.128.0/17"}
    other.apply({"site": SITE | {"name": "other", "number": 2, "reflectors": ["100.65.0.1"], "core": core}})
    contexts = [yaml.safe_load((world.folder / name / "admin.yaml").read_text())["sites"][0] | {"name": name}
                for name in ("site", "other")]
    (world.folder / "fleet.yaml").touch(0o600)
    (world.folder / "fleet.yaml").write_text(yaml.safe_dump({"sites": contexts}))

    site.kill(*site.names("host"), *site.names("io"), silently=True)
    time.sleep(12)
    assert not acme.links[0].reaches("10.0.2.2")

    answers = []
    for config in ("site/admin.yaml", "fleet.yaml"):
        command = f"{old}/perch --config {config} status"
        print(world.run(command, check=False))
        *lines, status = world.run(f"{command} --json && echo 0 || echo $?").splitlines()
        answers.append((json.loads("".join(lines))["verdict"], int(status)))
    assert all(verdict != "healthy" and status == 1 for verdict, status in answers), answers
