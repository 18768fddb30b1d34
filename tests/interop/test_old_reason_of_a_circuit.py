"""A circuit that a file has shut down is not shown with the reason of an earlier `perch disable`."""

from contextlib import closing

import pytest
from border_network import Network
from world import eventually


@pytest.mark.parametrize("undone_by", ["rollback", "enable"], ids=["rollback", "control"])
@pytest.mark.long
def test_a_reason_ends_with_its_disable(world, undone_by):
    with closing(Network(world)) as net:
        [circuit] = net.add("acme").config["circuits"]
        net.apply()
        revision = net.site.customer("acme")["revision"]
        net.site.perch(f"disable acme {circuit['name']} --message unpaid")
        commands = {"rollback": f"rollback {revision}", "enable": f"enable acme {circuit['name']}"}
        net.site.perch(commands[undone_by])
        circuit["shutdown"] = True
        net.apply()
        [row] = eventually(
            lambda: [each for each in net.site.json("show circuits acme")["circuits"] if each.get("disabled")])
        assert "why_disabled" not in row, row


def test_a_reason_outlasts_other_changes_until_an_apply_brings_the_circuit_back(world):
    with closing(Network(world)) as net:
        [circuit] = net.add("acme").config["circuits"]

        def reason():
            [row] = eventually(
                lambda: [each for each in net.site.json("show circuits acme")["circuits"] if each.get("disabled")])
            return row.get("why_disabled", "")

        net.apply()
        net.site.perch(f"disable acme {circuit['name']} --message unpaid")
        circuit.update(shutdown=True, mtu=1400)
        net.apply()
        assert reason().startswith("unpaid (revision ")
        for shutdown in False, True:
            circuit["shutdown"] = shutdown
            net.apply()
        assert reason() == ""
