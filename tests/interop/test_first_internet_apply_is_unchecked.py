"""A bank in ams has a public prefix. fra begins to sell Internet access, and gives that prefix to a stranger."""

import time
from contextlib import closing

import pytest
from api_requests import Api, new_token
from border_network import INTERNET, Network, site_peers

pytestmark = pytest.mark.long

PUBLIC = "198.51.100.0/24"


@pytest.mark.parametrize("is_one_apply", [True, False], ids=["one_apply", "control_two_applies"])
def test_a_sites_first_public_prefix_is_compared_with_other_sites(world, is_one_apply):
    with closing(Network(world, sites=("ams", "fra"))) as net:
        for name, other in ("ams", "fra"), ("fra", "ams"):
            net.borders[name] |= {"peers": site_peers(other)}
        net.borders["ams"]["internet_targets"] = INTERNET
        net.add("bank", PUBLIC, internet="default", public_prefixes=[PUBLIC])
        florist = net.add("florist", site="fra").config
        net.apply()
        net.wait_until_healthy()
        net.borders["fra"]["internet_targets"] = INTERNET
        if not is_one_apply:
            net.apply("fra")
            time.sleep(2)
        florist |= {"internet": "default", "public_prefixes": [PUBLIC]}
        fra = net.sites["fra"]
        admin = Api(fra, new_token(fra, "operator", "admin"))
        status, answer = admin.change("POST", "/v1/apply?compared=true", net.document("fra"))
        assert status != 200, "the florist is given the bank's prefix"
        assert status == 409 and "another tenant" in str(answer), answer
