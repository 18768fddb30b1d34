"""A bank is deleted, and its route target is retired. Then the controller's disk is lost."""

import time
from collections.abc import Iterator
from contextlib import closing
from typing import Any

import pytest
from border_network import Network, vpn
from earlier_builds import RELEASE_0_2_1, programs_of
from scripted_router import vpn_update
from test_patching import stop
from world import World, eventually

pytestmark = pytest.mark.long

PE, FLORISTS_OFFICE = "100.64.0.9", "10.22.0.0/16"


@pytest.fixture
def net(world: World) -> Iterator[Network]:
    with closing(Network(world)) as net:
        yield net


def retire(net: Network, bank: Any) -> None:
    net.apply()
    net.wait_until_healthy()
    net.site.perch("backup with-the-bank")
    net.site.perch("delete customer bank")
    bank.customer.home = None
    time.sleep(125)  # its target is held for 120 s


def recover(net: Network, backup: str) -> str:
    net.site.kill("controller-0")
    net.world.run("rm -rf /run/controller-0/*")
    net.site.start("controller-0")
    eventually(lambda: "still serve" in net.site.perch("status", check=False))
    return net.site.perch(f"restore {backup} 2>&1", check=False)


def test_what_the_last_release_then_backs_up_can_be_restored(net: Network) -> None:
    site, earlier = net.site, f"{programs_of(RELEASE_0_2_1)}/perchd"
    net.add("shop")
    retire(net, net.add("bank", vpn=vpn(7)))
    stop(site, "controller-0")
    net.world.run(f"{earlier} export /run/controller-0 exported")
    site.perchd = earlier
    site.start("controller-0")
    net.wait_until_healthy()
    site.perch("backup taken")
    for site.perchd in earlier, "perchd":
        for backup in "exported", "taken":
            assert "customer shop created" in recover(net, backup)


@pytest.mark.parametrize("how", ["by_a_reflector_of_all_vpns", "through_a_partner", "control"])
def test_a_restored_bank_meets_no_office_of_the_targets_next_user(net: Network, how: str) -> None:
    def config(target: int, partner: str) -> dict[str, Any]:
        shared = [{"target": "64500:7", "with": [partner]}] if how == "through_a_partner" else []
        return vpn(target, external=how != "by_a_reflector_of_all_vpns", shared_targets=shared)

    pe = net.add_pe(PE)
    vpns = "all" if how == "by_a_reflector_of_all_vpns" else "external"
    net.borders["ams"]["peers"] = [{"address": PE, "border": "a", "vpns": vpns}]
    services_target = 7 if how == "through_a_partner" else 5
    bank = net.add("bank", "10.1.0.0/16", vpn=config(7, "service"))
    service = net.add("service", vpn=config(services_target, "bank"))
    retire(net, bank)

    service.config["vpn"] = config(services_target, "florist")
    florist = net.add("florist", vpn=config(7, "service"))
    try:
        net.apply()
    except Exception as refusal:
        assert "was customer bank's, which a restore can bring back" in str(refusal)
        return
    pe.offer(FLORISTS_OFFICE, vpn_update([FLORISTS_OFFICE], 9, [7], PE))
    eventually(lambda: FLORISTS_OFFICE in florist.router.prefixes())
    assert "customer bank created" in recover(net, "with-the-bank")
    time.sleep(15)
    assert FLORISTS_OFFICE not in bank.router.prefixes(), "it meets the florist's offices on other PEs"
