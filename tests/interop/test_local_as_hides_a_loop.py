"""BIRD has two lines to one sandbox, and breaks ties toward the first. Perch prefers the second.
Half way through an AS migration, only the first still has `local_as`."""

import time
from contextlib import closing

import pytest
from border_network import Network, vpn
from recoveries import Stream, add_router
from routers import Bird, Session

pytestmark = pytest.mark.long


@pytest.mark.parametrize("local_as", [(777, 64500), (777, 777)], ids=["half_migrated", "control"])
def test_our_own_route_is_not_taken_back(world, local_as):
    with closing(Network(world)) as net:
        head = net.add("acme", "10.1.0.0/16", vpn=vpn(1))
        branch = add_router(net, head, "10.2.0.0/16", asn=65002)
        head.config["policies"].append({"name": "primary", "terms": [{"set": {"local_pref": 200}}]})
        link = head.customer.add_router(65100, daemon=Bird, families=["ipv4"], local_as=local_as[0])
        machine = link.router.machine
        machine.attach(2000, ["10.0.99.2/24"], net.site.io_addresses)
        head.config["circuits"].append(
            {"name": "second", "vni": 2000, "switches": [machine.address], "addresses": ["10.0.99.1/24"]})
        head.config["neighbours"].append(
            link.neighbour | {"address": "10.0.99.2", "import_policy": "primary", "local_as": local_as[1]})
        net.apply()
        with Stream(branch.router.machine, "10.2.0.1", head.router.machine, "10.1.0.1") as stream:
            link.router.serve(65100, [link.session, Session("10.0.99.1", local_as[1], ("ipv4",))], link.theirs)
            time.sleep(10)
            since = time.monotonic()
            time.sleep(10)
        assert len(link.router.established()) == 2
        updates = len(branch.router.events("announce", "withdraw", since=since))
        print(f"seen: {updates} changes in the last 11 s\n", net.site.perch("explain acme 10.1.0.0/16"))
        assert (updates, len(stream.lost)) == (0, 0), "the route has looped"
