"""Two hosts run 0.2.0 and two this build, with the large borders. A patch restarts each on the build that it has."""

from contextlib import closing

import pytest
from earlier_builds import RELEASE_0_2, programs_of
from large_tables import harm_beside_a_large_backbone, wait_until_protected
from test_patching import Machines, patch, stop
from world import eventually

pytestmark = pytest.mark.long

RDS = 30_000


@pytest.mark.parametrize("earlier", [["host-0", "host-1"], []], ids=["mixed", "control_one_build"])
def test_a_patch_that_changes_no_build_resets_nobody(world, earlier):
    def act(site, _reflector):
        def start(name, start=site.start):
            site.perchd = f"{programs_of(RELEASE_0_2)}/perchd" if name in earlier else "perchd"
            start(name)

        site.start = start
        for host in earlier:
            site.perch(f"drain {host}")
            stop(site, host)
            site.start(host)
            eventually(lambda: sum(node["state"] == "up" for node in site.json("nodes")["nodes"])
                       == len(site.addresses))
            site.perch(f"undrain {host}")
            wait_until_protected(site)
        with closing(Machines(site)):
            print("seen:", *patch(site, "--only host --timeout 30s"), "\n" + site.perch("get borders"))

    assert harm_beside_a_large_backbone(world, RDS, RDS, True, act) == {}
