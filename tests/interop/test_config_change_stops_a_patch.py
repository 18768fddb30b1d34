"""docs/patching.md: a patch stops if "a session is reset, unless its router or an operator chose that"."""

from contextlib import closing

import pytest
from night_shift import held_patch, start_acme
from test_patching import Machines

pytestmark = pytest.mark.long


@pytest.mark.parametrize("change", [lambda neighbours: neighbours[0].update(families=["ipv4"]), list.pop],
                         ids=["a neighbour is changed", "control, it is removed"])
def test_a_reset_by_a_change_of_config_is_the_operators(world, change):
    backbone, site, acme = start_acme(world)
    with closing(Machines(site)), held_patch(site) as patch:
        change(acme.config["neighbours"])
        backbone.apply()
    assert patch.status == 0, patch.output
    assert "sessions reset by operators: 1" in patch.output
    assert not any("unexplained_reset_s" in peer for peer in site.json("show peers acme")["peers"])
