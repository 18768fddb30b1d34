"""Internet access in two sites that are joined border to border. Only `ams` has a gateway."""

import json
from contextlib import closing

import pytest
import yaml
from test_borders import JoinedSites
from test_internet_access import answers
from world import eventually

TARGETS = {"table": "64500:901", "defaults": "64500:902", "customers": "64500:903"}
PUBLIC = "203.0.113.0/24"


def sell_internet(site):
    apply = site.apply

    def apply_with_targets(document):
        document["site"]["borders"]["internet_targets"] = TARGETS
        apply(document)

    site.apply = apply_with_targets


def check_fleet(net):
    """What `perch check` prints, and then its exit status."""
    sites = [yaml.safe_load((net.world.folder / site.folder / "admin.yaml").read_text())["sites"][0] | {"name": name}
             for name, site in net.sites.items()]
    net.world.run("umask 077; cat > fleet.yaml", stdin=json.dumps({"sites": sites}))
    return net.world.run("perch --config fleet.yaml check 2>&1 && echo exit 0 || echo exit $?")


@pytest.fixture
def net(world):
    with closing(JoinedSites(world)) as net:
        sell_internet(net.sites["ams"])
        _, upstream = net.add("ams", "north", "0.0.0.0/0", vpn={}, internet="gateway")
        upstream.run("ip address add 8.8.8.8 dev lo")
        yield net


def add_bank(net, site):
    _, bank = net.add(site, "bank", PUBLIC, vpn={}, internet="default", public_prefixes=[PUBLIC])
    bank.run("ip address add 203.0.113.1 dev lo")
    return net.links[-1]


def test_a_customer_reaches_the_internet_through_another_sites_gateway(net):
    sell_internet(net.sites["fra"])
    bank = add_bank(net, "fra")
    net.start(wait=False)
    eventually(lambda: answers(bank, "203.0.113.1", "8.8.8.8"))
    assert check_fleet(net).endswith("exit 0\n")


def test_strangers_with_one_public_prefix_in_two_sites_collide(net):
    sell_internet(net.sites["fra"])
    add_bank(net, "ams")
    net.add("fra", "florist", vpn={}, internet="default", public_prefixes=["203.0.113.0/25"])
    net.apply()
    assert check_fleet(net).endswith("exit 1\n"), "no collision is found"


def test_a_vpn_with_another_sites_internet_target_collides(net):
    net.add("fra", "florist", vpn={"import_targets": [TARGETS["defaults"]], "export_targets": [TARGETS["defaults"]]})
    net.apply()
    assert check_fleet(net).endswith("exit 1\n"), "no collision is found"
