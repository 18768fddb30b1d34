"""docs/patching.md: "A new patch begins with the nodes that the last one left drained"."""

from contextlib import closing

from night_shift import perch, start_acme
from test_patching import Machines


def order_after_a_patch_that_failed_at(world, node):
    _, site, _ = start_acme(world)
    with closing(Machines(site)) as machines:
        status, output = perch(site, f"patch --only host,io --run 'test {{node}} != {node} && {Machines.COMMAND}'")
        assert status == 1 and f"the command for {node} exited with 1" in output, output
        (world.folder / "perch-patch.log").unlink()
        machines.restarted.clear()
        status, output = perch(site, f"patch --only host,io --run '{Machines.COMMAND}'")
        assert status == 0, output
        return machines.names()


def test_a_new_patch_begins_with_the_io_node_that_was_left_drained(world):
    assert order_after_a_patch_that_failed_at(world, "io-0")[0] == "io-0"


def test_control_with_a_host(world):
    assert order_after_a_patch_that_failed_at(world, "host-2")[0] == "host-2"
