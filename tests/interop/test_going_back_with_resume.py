"""docs/releases.md: the way back is a patch too, and with `--to` a node must return with that build."""

from contextlib import closing

import pytest
from earlier_builds import RELEASE_0_2_1, programs_of
from night_shift import perch, start_acme
from test_patching import Machines

pytestmark = pytest.mark.long


def go_back_from_half_an_upgrade(world, resumes):
    """Returns the exit status, the output, and the hosts that do not run the earlier build."""
    earlier = f"{programs_of(RELEASE_0_2_1)}/perchd"
    _, site, _ = start_acme(world, hosts=4, perchd=earlier)

    def patch(perchd, options="", command=Machines.COMMAND):
        site.perchd = perchd
        return perch(site, f"""patch --only host --to "$({perchd} --version)" {options} --run '{command}'""")

    with closing(Machines(site)):
        status, output = patch("perchd", command=f"test {{node}} != host-2 && {Machines.COMMAND}")
        assert status == 1 and "2 of 4 nodes patched" in output, output
        if not resumes:
            (world.folder / "perch-patch.log").unlink()
        status, output = patch(earlier, "--resume" if resumes else "")
    wanted = world.run(f"{earlier} --version").split()[1]
    nodes = site.json("nodes")["nodes"]
    return status, output, [node["name"] for node in nodes if node["role"] == "host" and node["build"] != wanted]


def test_a_resumed_patch_succeeds_only_if_every_node_has_the_build_that_it_names(world):
    status, output, others = go_back_from_half_an_upgrade(world, resumes=True)
    assert status != 0 or others == [], output


def test_control_with_a_new_log(world):
    status, output, others = go_back_from_half_an_upgrade(world, resumes=False)
    assert (status, others) == (0, []), output
