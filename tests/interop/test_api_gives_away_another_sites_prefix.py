"""A bank in ams has a public prefix. A provisioner in fra stores a stranger through the API, and says untruly
that it has compared the sites.
"""

from contextlib import closing

import pytest
from api_requests import Api, new_token
from backbone import REFLECTOR
from border_network import BORDERS, INTERNET, Network
from routers import Bird, Frr, Gobgp
from test_borders import JoinedSites
from test_internet_access import answers
from test_internet_between_sites import add_bank, sell_internet
from world import REAL_ROOT, eventually

pytestmark = pytest.mark.long


@pytest.mark.parametrize("prefix", ["203.0.113.0/25", "198.51.100.0/25"], ids=["half_of_the_banks", "control"])
def test_a_stranger_in_another_site_draws_none_of_a_public_prefixs_packets(world, prefix):
    with closing(JoinedSites(world)) as net:
        for site in net.sites.values():
            sell_internet(site)
        _, upstream = net.add("ams", "north", "0.0.0.0/0", vpn={}, internet="gateway")
        upstream.run("ip address add 8.8.8.8 dev lo")
        bank = add_bank(net, "ams")
        florist, shop = net.add("fra", "florist", prefix, vpn={})
        shop.run("nft 'add table ip watch; add chain ip watch arrivals { type filter hook prerouting priority 0; };"
                 "add rule ip watch arrivals ip daddr 203.0.113.1 counter drop'")
        net.start(wait=False)
        eventually(lambda: answers(bank, "203.0.113.1", "8.8.8.8"))

        fra = net.sites["fra"]
        portal = Api(fra, new_token(fra, "portal", "provisioner"))
        florist |= {"internet": "default", "public_prefixes": [prefix]}
        status, answer = portal.change("POST", "/v1/apply?compared=true", {"customers": [florist]})
        assert status in (200, 409), answer
        if status == 200:
            eventually(lambda: prefix in upstream.prefixes())

        is_answered = answers(bank, "203.0.113.1", "8.8.8.8")
        assert "packets 0 " in shop.run("nft list table ip watch"), "the bank's answers go to the florist"
        assert is_answered


def test_a_stranger_is_refused_a_prefix_that_its_holder_does_not_announce(world):
    with closing(JoinedSites(world)) as net:
        for site in net.sites.values():
            sell_internet(site)
        _, upstream = net.add("fra", "north", "0.0.0.0/0", vpn={}, internet="gateway")
        net.add("ams", "bank", "198.51.100.0/24", vpn={}, internet="default",
                public_prefixes=["198.51.100.0/24", "203.0.113.0/24"])
        florist, _ = net.add("fra", "florist", vpn={})
        net.start(wait=False)
        eventually(lambda: "198.51.100.0/24" in upstream.prefixes())

        fra = net.sites["fra"]
        portal = Api(fra, new_token(fra, "portal", "provisioner"))
        florist |= {"internet": "default", "public_prefixes": ["203.0.113.0/25"]}
        status, _ = portal.change("POST", "/v1/apply?compared=true", {"customers": [florist]})
        assert status == 409, "the florist is given the bank's prefix"


def reflect_for_both_sites(net):
    """By the config that `perch` prints for ams, with fra's borders as further clients."""
    if isinstance(net.reflector, Bird):
        return net.start_bird(*BORDERS["fra"])
    config = net.site.perch(f"reflector-config {net.reflector.name}")
    for own, other in zip(BORDERS["ams"], BORDERS["fra"]):
        if isinstance(net.reflector, Frr):
            line = " neighbor {} peer-group perch\n".format
            config = config.replace(line(own), line(own) + line(other))
        else:
            config += f'\n[[neighbors]]\nconfig = {{neighbor-address = "{other}", peer-group = "perch"}}\n'
    net.reflector.reflect(config)


@pytest.mark.parametrize("reflector", [Bird, Frr, Gobgp])
def test_a_reflector_passes_on_a_claim_and_its_end(world, reflector):
    if reflector.needs_root and not REAL_ROOT:
        pytest.skip(f"{reflector.name} needs root")
    with closing(Network(world, sites=("ams", "fra"), reflector=reflector)) as net:
        for borders in net.borders.values():
            borders |= {"peers": [{"address": REFLECTOR}], "internet_targets": INTERNET}
        announced, silent = "198.51.100.0/24", ["203.0.113.0/24", "2001:db8:1::/48"]
        north = net.add("north", "0.0.0.0/0", site="fra", internet="gateway")
        bank = net.add("bank", announced, internet="default", public_prefixes=[announced, *silent]).config
        florist = net.add("florist", site="fra").config
        net.apply()
        reflect_for_both_sites(net)
        net.wait_until_healthy()
        eventually(lambda: announced in north.router.prefixes())
        portal = Api(net.sites["fra"], new_token(net.sites["fra"], "portal", "provisioner"))

        def statuses():
            wishes = [florist | {"internet": "default", "public_prefixes": [prefix]} for prefix in silent]
            path = "/v1/apply?dry_run=true&compared=true"
            return {portal.change("POST", path, {"customers": [each]})[0] for each in wishes}

        eventually(lambda: statuses() == {409})
        assert not north.router.prefixes() & set(silent)
        bank["public_prefixes"] = [announced]
        net.apply("ams")
        eventually(lambda: statuses() == {200})
