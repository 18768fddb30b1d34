"""Two sites are upgraded from 0.2.0 node by node. The routes that were announced before must meet the new rules."""

import time
from contextlib import closing

import pytest
from api_requests import Api, new_token
from border_network import INTERNET, Network, site_peers, vpn
from earlier_builds import RELEASE_0_2, programs_of
from loopback_site import comes_true
from world import eventually

pytestmark = [pytest.mark.long, pytest.mark.parametrize("is_old", [True, False], ids=["upgraded", "control_patched"])]

HEAD, PUBLIC = "10.1.0.0/24", "203.0.113.0/24"


def two_sites(world, is_old):
    perchd = f"{programs_of(RELEASE_0_2)}/perchd" if is_old else "perchd"
    net = Network(world, sites=("ams", "fra"), perchd=perchd, fast_path="udp")
    for name, other in ("ams", "fra"), ("fra", "ams"):
        net.borders[name] |= {"peers": site_peers(other), "internet_targets": INTERNET}
    return net


def install(site, perchd):
    site.perchd = perchd
    for node in site.addresses:
        serves = not node.startswith("controller")
        if serves:
            site.perch(f"drain {node}")
        site.kill(node)
        site.start(node)
        time.sleep(1)
        eventually(lambda: all(each["state"] in ("up", "drained") for each in site.json("nodes")["nodes"]))
        if serves:
            site.perch(f"undrain {node}")


def upgrade(net):
    net.wait_until_healthy()
    for site in net.sites.values():
        install(site, "perchd")
    net.wait_until_healthy()


def test_a_tenant_that_is_not_among_nine_partners_gets_no_route(world, is_old):
    with closing(two_sites(world, is_old)) as net:
        def shared(*names):
            return vpn(1, shared_targets=[{"target": "target:64500:1", "with": list(names)}])

        net.add("bank", HEAD, vpn=shared(*(f"partner-{number}" for number in range(9))))
        florist = net.add("florist", site="fra")
        net.apply()
        upgrade(net)
        florist.config["vpn"] = shared("bank")
        net.apply("fra")
        assert not comes_true(lambda: HEAD in florist.router.prefixes(), 8), "the florist has the bank's route"


def test_a_stranger_is_refused_a_prefix_that_is_being_announced(world, is_old):
    with closing(two_sites(world, is_old)) as net:
        north = net.add("north", "0.0.0.0/0", site="fra", internet="gateway")
        net.add("bank", PUBLIC, internet="default", public_prefixes=[PUBLIC])
        florist = net.add("florist", site="fra").config
        net.apply()
        upgrade(net)
        eventually(lambda: PUBLIC in north.router.prefixes())
        fra = net.sites["fra"]
        florist |= {"internet": "default", "public_prefixes": ["203.0.113.0/25"]}
        portal = Api(fra, new_token(fra, "portal", "provisioner"))
        assert portal.change("POST", "/v1/apply", {"customers": [florist]})[0] == 409, "the florist is given it"


def test_a_leak_around_private_addresses_is_filtered(world, is_old):
    with closing(two_sites(world, is_old)) as net:
        net.add("north", "0.0.0.0/0", "192.0.0.0/8", "8.0.0.0/8", internet="gateway", asn=3356)
        bank = net.add("bank", PUBLIC, site="fra", internet="full", public_prefixes=[PUBLIC])
        net.apply()
        eventually(lambda: "8.0.0.0/8" in bank.router.prefixes())
        eventually(lambda: ("192.0.0.0/8" in bank.router.prefixes()) == is_old)
        upgrade(net)
        assert comes_true(lambda: "192.0.0.0/8" not in bank.router.prefixes(), 8), "the bank still has the leak"
        assert "8.0.0.0/8" in bank.router.prefixes()
