"""Two sites sell Internet access while their nodes pass between 0.2.0 and this build."""

import time
from contextlib import closing

import pytest
from border_network import BORDERS
from loopback_site import comes_true
from test_upgrade_keeps_the_old_marks import PUBLIC, install, two_sites
from world import eventually

pytestmark = pytest.mark.long


@pytest.mark.parametrize("is_rejected", [False, True], ids=["plain_policy", "control_rejected"])
def test_the_upstream_of_the_other_site_gets_only_public_prefixes(world, is_rejected):
    announced = "203.0.113.0/25"
    with closing(two_sites(world, is_old=True)) as net:
        north = net.add("north", "0.0.0.0/0", site="fra", internet="gateway", asn=3356, vpn={"import_policy": "scrub"})
        north.config["policies"].append(
            {"name": "scrub", "terms": [{"set": {"remove_communities": ["*:*"]}, "action": "accept"}]})
        if is_rejected:
            term = {"match": {"prefixes": ["192.0.0.8/32"]}, "action": "reject"}
            north.config["policies"].append({"name": "no-dummy", "terms": [term, {"action": "accept"}]})
            north.neighbour["export_policy"] = "no-dummy"
        net.add("acme", announced, internet="default", public_prefixes=[PUBLIC])
        net.apply()
        net.wait_until_healthy()
        install(net.sites["ams"], "perchd")
        has_leaked = comes_true(lambda: "192.0.0.8/32" in north.router.prefixes(), 5)
        install(net.sites["fra"], "perchd")
        eventually(lambda: north.router.prefixes() == {announced})
        assert not has_leaked, "the upstream was sent the dummy route"


def test_a_backup_office_is_known_once_the_gateway_is_upgraded(world):
    def has_dummy_route():
        return "192.0.0.8/32" in net.sites["fra"].perch("show routes north")

    with closing(two_sites(world, is_old=True)) as net:
        net.add("north", "0.0.0.0/0", site="fra", internet="gateway", asn=3356)
        net.add("acme", internet="default", public_prefixes=[PUBLIC])
        net.apply()
        net.wait_until_healthy()
        install(net.sites["ams"], "perchd")
        assert not comes_true(has_dummy_route, 3)
        install(net.sites["fra"], "perchd")
        eventually(has_dummy_route)


@pytest.mark.parametrize("is_cleared", [False, True], ids=["left_alone", "control_cleared"])
@pytest.mark.known_bug("VA3", "another tenant claims")
def test_a_prefix_that_was_given_up_under_0_2_0_is_free(world, is_cleared):
    with closing(two_sites(world, is_old=True)) as net:
        bank = net.add("bank", PUBLIC, internet="default", public_prefixes=[PUBLIC]).config
        florist = net.add("florist", site="fra").config
        net.apply()
        net.wait_until_healthy()
        for perchd in "perchd", net.site.perchd:
            install(net.site, perchd)
        del bank["public_prefixes"], bank["internet"]
        net.apply("ams")
        for site in net.sites.values():
            install(site, "perchd")
        for border in BORDERS["ams"] if is_cleared else []:
            net.site.perch(f"clear bank {border}")
        time.sleep(3)
        florist |= {"internet": "default", "public_prefixes": [PUBLIC]}
        net.apply("fra")
