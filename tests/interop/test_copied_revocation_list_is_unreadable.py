"""docs/security.md: "Copy it to /etc/perch on every node. Each takes it up within a second"."""

import pytest
from faulty_disks import attempt, stop
from perch_site import Site
from world import REAL_ROOT, eventually

AS_PERCH = "setpriv --reuid nobody --regid nogroup --clear-groups /run/perchd host --config /run/perch/node.yaml"


@pytest.mark.skipif(not REAL_ROOT, reason="it needs a second user")
@pytest.mark.parametrize("is_chowned", [False, True], ids=["as_the_manual_says", "control_with_a_chown"])
def test_a_list_that_root_has_copied_holds(world, is_chowned):
    site = Site(world, hosts=2, io_nodes=1)
    stop(site, "host-0")
    # As in step 3 of docs/installing.md, with `nobody` for the user `perch`.
    world.run("""install -m 755 "$(command -v perchd)" /run; install -d -m 750 /run/perch
        tar -C site/host-0 -c node.yaml node.pem ca.pem | tar -C /run/perch -x; chown -R nobody: /run/perch""")
    host = world.start("host-0", AS_PERCH)
    eventually(lambda: all(node["state"] == "up" for node in site.json("nodes")["nodes"]))

    print(world.run("umask 022; perch revoke site host-1; cp site/revoked.pem /run/perch"))
    if is_chowned:
        world.run("chown nobody: /run/perch/revoked.pem")
    eventually(lambda: "event=revocations count=1" in host.log.read_text())
    assert attempt(world, f"{AS_PERCH} --check")[0] == 0  # the unit's ExecStartPre
