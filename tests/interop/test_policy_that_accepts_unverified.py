"""An import policy accepts every verdict but `invalid`, by name. The site has no RPKI cache yet."""

import time
from contextlib import closing

from border_network import INTERNET, Network

PUBLIC = "203.0.113.0/24"
BY_NAME = [{"match": {"rpki": verdict}, "action": "accept"} for verdict in ("valid", "not_found", "unverified")]


def has_the_internet(world, terms):
    with closing(Network(world)) as net:
        net.borders["ams"]["internet_targets"] = INTERNET
        north = net.add("north", "0.0.0.0/0", internet="gateway", asn=3356,
                        neighbour={"import_policy": "rpki", "origin_validation": "mark"})
        north.config["policies"].append({"name": "rpki", "terms": terms})
        office = net.add("acme", PUBLIC, internet="default", public_prefixes=[PUBLIC])
        net.apply()
        net.wait_until_healthy()
        time.sleep(4)
        print(net.site.perch("show routes north 0.0.0.0/0", check=False), net.problems())
        return "0.0.0.0/0" in office.router.prefixes()


def test_a_policy_that_accepts_unverified_routes_does_so_without_caches(world):
    assert has_the_internet(world, [*BY_NAME, {"action": "reject"}])


def test_control_one_that_rejects_invalid_routes_does(world):
    assert has_the_internet(world, [{"match": {"rpki": "invalid"}, "action": "reject"}, {"action": "accept"}])
