"""A bank names its partners, and the florist of another site is none of them. The florist names the bank."""

from contextlib import closing

import pytest
from test_borders import JoinedSites
from test_tenants import HEAD, share
from world import eventually

pytestmark = pytest.mark.long


@pytest.mark.parametrize("partners", [9, 8], ids=["nine", "control_with_eight"])
def test_a_tenant_that_is_not_among_the_partners_gets_no_route(world, partners):
    with closing(JoinedSites(world)) as net:
        bank, _ = net.add("ams", "bank", HEAD)
        florist, shop = net.add("fra", "florist")
        share(bank, *(f"partner-{number}" for number in range(partners)))
        bank["policies"].append({"name": "anybody", "terms": [{"match": {"tenants": ["*"]}}]})
        bank["vpn"]["import_policy"] = "anybody"
        share(florist, "bank")
        net.start(wait=False)
        eventually(lambda: bool(shop.prefixes() or net.refusals("fra")))
        assert HEAD not in shop.prefixes(), "the florist has the bank's route"
