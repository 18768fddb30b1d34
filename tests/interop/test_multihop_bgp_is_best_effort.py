"""The sandbox's own BGP leaves as network control, in the outer header and in the VLAN tag."""

from contextlib import closing

import pytest
from backbone import Backbone
from scripted_switch import Switch, add_station
from routers import Bird
from world import eventually

CS6 = 48


def marks_of_a_syn(world, **neighbour):
    """Its own DSCP, its VXLAN datagram's, and its tag's priority."""
    with closing(Backbone(world, Bird)) as net:
        acme = net.add_customer("acme")
        router = add_station(Switch(world, net.site, "switch"), acme, 1, vlans=(7,))
        acme.config["static_routes"] = [{"prefix": "10.255.0.2/32", "via": [router.ipv4]}]
        acme.config["neighbours"] = [{"asn": 65001, **neighbour}]
        net.apply()
        syn = eventually(lambda: next((each for each in router.got if each.ports[1] == 179), False))
        return syn.tos >> 2, syn.outer_tos >> 2, syn.tags[2] >> 5


def test_a_multihop_session_is_cs6(world):
    assert marks_of_a_syn(world, address="10.255.0.2", multihop=2) == (CS6, CS6, 6)


@pytest.mark.parametrize("neighbour", [{"address": "10.1.1.2"}, {"address": "10.255.0.2", "multihop": 255}],
                         ids=["direct", "ttl-255"])
def test_control_a_session_with_ttl_255_is_cs6(world, neighbour):
    assert marks_of_a_syn(world, **neighbour) == (CS6, CS6, 6)
