"""docs/releases.md: an upgrade is a patch, "So is the way back", and "Roles and nodes may go in any order"."""

from contextlib import closing

import pytest
from earlier_builds import RELEASE_0_2_1, programs_of
from large_tables import harm_beside_a_large_backbone
from test_patching import Machines, patch

pytestmark = pytest.mark.long


@pytest.mark.parametrize("rds", [4000, 3000], ids=["border_of_5_mib", "control_under_4_mib"])
def test_a_patch_takes_the_hosts_back(world, rds):
    def act(site, _reflector):
        site.perchd = f"{programs_of(RELEASE_0_2_1)}/perchd"
        with closing(Machines(site)):
            status, output = patch(site, "--only host --timeout 30s")
        assert status == 0, output + "\n" + site.perch("get borders")

    harm = harm_beside_a_large_backbone(world, rds, rds, False, act)
    assert "borders restarted empty" not in harm
