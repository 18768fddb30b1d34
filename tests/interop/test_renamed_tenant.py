"""`perch rename-tenant` names the same party anew, so what was allowed before must go on."""

import json
import time
from collections.abc import Iterator
from contextlib import closing

import pytest
from border_network import Network, vpn
from world import World, eventually

pytestmark = pytest.mark.long

WEST, EAST = "10.1.0.0/16", "10.2.0.0/16"


@pytest.fixture
def net(world: World) -> Iterator[Network]:
    with closing(Network(world)) as net:
        yield net


def sharing(*tenants: str) -> dict:
    return vpn(7, shared_targets=[{"target": "64500:7", "with": list(tenants)}] if tenants else [])


def withdrawals_at_a_renaming(net: Network, east_tenant: str, wests: dict, easts: dict) -> list:
    west = net.add("west", WEST, tenant="bank", vpn=wests).router
    east = net.add("east", EAST, tenant=east_tenant, vpn=easts).router
    net.apply()
    net.wait_until_healthy()
    eventually(lambda: EAST in west.prefixes() and WEST in east.prefixes())
    net.site.perch("rename-tenant bank trust --wait")
    time.sleep(2)
    assert EAST in west.prefixes() and WEST in east.prefixes()
    return [*west.losses(), *east.losses()]


def test_a_tenants_offices_keep_each_others_routes(net: Network) -> None:
    assert not withdrawals_at_a_renaming(net, "bank", sharing(), sharing()), "live routes were withdrawn"


def test_so_do_partners(net: Network) -> None:
    assert not withdrawals_at_a_renaming(net, "shop", sharing("shop"), sharing("bank")), "live routes were withdrawn"


def test_control_offices_that_list_both_names_keep_them(net: Network) -> None:
    easts = sharing("bank", "trust")
    assert not withdrawals_at_a_renaming(net, "bank", easts, easts)


def test_a_renamed_tenant_may_take_the_target_that_its_partner_has_left_to_it(net: Network) -> None:
    net.add("west", tenant="bank")
    service = net.add("service", vpn=sharing("bank"))
    net.apply()
    service.config["vpn"] = {}
    net.apply()
    assert take_target(net, "bank", "--check") == ""
    net.site.perch("rename-tenant bank trust --wait")
    assert take_target(net, "trust") == ""


def take_target(net: Network, tenant: str, options: str = "") -> str:
    """Returns the refusal."""
    document = {"customers": [net.customers[0].config | {"tenant": tenant, "vpn": sharing("service")}]}
    return net.site.perch(f"apply {options} -f - 2>&1 >/dev/null", stdin=json.dumps(document), check=False)
