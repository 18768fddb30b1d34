"""A branch has `limits.routes: 1000`, and its VPN has a partner. Its head office grows from 300 routes to 750.

They come from both borders, and the two copies together are over the limit.
"""

import time
from contextlib import closing

import backbone
import pytest
from scripted_router import plain_update
from scripted_site import Network, vpn
from world import eventually

pytestmark = pytest.mark.long


def prefixes(first_byte, count):
    return [f"{first_byte}.{n // 256}.{n % 256}.0/24" for n in range(count)]


def routes_that_the_branch_loses(world, monkeypatch, has_partner, filters, wait_s=8):
    monkeypatch.setattr(backbone, "sharing_targets", lambda config: config)
    with closing(Network(world)) as net:
        shared = [{"target": "64500:1", "with": ["payroll"]}] if has_partner else []
        head = net.add("head", *prefixes(20, 300), tenant="acme", vpn=vpn(1, shared_targets=shared))
        branch = net.add("branch", "172.31.0.0/24", tenant="acme", limits={"routes": 1000},
                         vpn=vpn(1, shared_targets=shared, import_policy="some" if filters else "all"))
        branch.config["policies"].append({"name": "some", "terms": [{"match": {"prefixes": ["20.0.0.0/18 le 24"]}}]})
        wanted = set(prefixes(20, 64 if filters else 300))
        net.start()
        eventually(lambda: branch.router.prefixes() >= wanted)
        eventually(lambda: all(each["established"] == 3 for each in net.site.json("get customers")["customers"]))
        time.sleep(2)

        head.router.offer("more", plain_update(prefixes(30, 450), [head.neighbour["asn"]], head.theirs))
        time.sleep(wait_s)
        print(net.site.perch("show peers branch"))
        return len(wanted - branch.router.prefixes())


@pytest.mark.parametrize("filters", [False, True])
def test_routes_that_fit_one_session_are_kept(world, monkeypatch, filters):
    assert routes_that_the_branch_loses(world, monkeypatch, has_partner=True, filters=filters) == 0


def test_control_with_no_partner(world, monkeypatch):
    assert routes_that_the_branch_loses(world, monkeypatch, has_partner=False, filters=True) == 0
