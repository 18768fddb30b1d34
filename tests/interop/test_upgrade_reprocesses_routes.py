"""A site goes from the last release to this build, and back. Routes from before must meet the present rules."""

import time
from contextlib import closing

import pytest
import speaker as bgp
from border_network import Network, vpn
from earlier_builds import RELEASE_0_2_1, programs_of
from recoveries import add_router
from scripted_router import plain_update
from world import eventually

pytestmark = pytest.mark.long

SITE_AS, DRAINED, OLD_PE = 64500, "10.9.1.0/24", "100.64.0.9"


def install(net, perchd):
    site = net.site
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


def test_low_preferences_and_loops_are_put_right_with_no_reset(world):
    earlier = f"{programs_of(RELEASE_0_2_1)}/perchd"
    with closing(Network(world, perchd=earlier, fast_path="udp")) as net:
        net.borders["ams"]["peers"] = [{"address": "100.64.0.1"}]
        link = net.add("initech", DRAINED, neighbour={"graceful_shutdown": True},
                       vpn=vpn(9, external=True, export_policy="preference"))
        link.config["policies"].append({"name": "preference", "terms": [{"set": {"local_pref": 200}}]})
        looping = add_router(net, link, max_prefix={"limit": 100}, allowas_in=1)
        looping.router.offer("10.8.0.0/24", plain_update(["10.8.0.0/24"], [65100, SITE_AS, SITE_AS], looping.theirs))
        old_pe = net.add_pe(OLD_PE, dial="100.64.0.1")
        net.apply()
        net.start_bird(OLD_PE)
        net.wait_until_healthy()

        def state():
            heard = [int.from_bytes(attributes[bgp.LOCAL_PREF])
                     for (_, prefix), attributes in list(old_pe.routes.items()) if prefix == DRAINED]
            return heard, link.customer.peer(looping)["received"]

        eventually(lambda: state() == ([200], 1))
        install(net, "perchd")
        eventually(lambda: state() == ([0], 0))
        install(net, earlier)
        eventually(lambda: state()[0] == [200])
        assert [peer["resets"] for peer in net.site.peers("initech").values()] == [0] * 4
        assert DRAINED in looping.router.prefixes() and not looping.router.losses()
