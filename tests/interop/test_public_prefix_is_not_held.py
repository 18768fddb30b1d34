"""A public prefix passes from one tenant to another while the first one's nodes are cut off from the controller."""

import json
import time
from contextlib import closing

from border_network import FLOWS, INTERNET, Flows, Network, Sink
from world import eventually

PUBLIC = "203.0.113.0/24"


def florists_packets_at_the_bank(world, partitioned):
    with closing(Network(world, hosts=4, io_nodes=4)) as net:
        net.borders["ams"]["internet_targets"] = INTERNET
        upstream = net.add("north", "0.0.0.0/0", internet="gateway")
        bank = net.add("bank", PUBLIC, internet="default", public_prefixes=[PUBLIC])
        flows, at_bank = Flows(upstream.router.machine, "8.8.8.8"), Sink(bank.router.machine, PUBLIC)
        net.apply()
        eventually(lambda: flows.arrivals("203.0.113", at_bank) == [FLOWS])
        net.wait_until_healthy()

        if partitioned:
            seats = net.site.customer("bank")
            cut_off = {seats[seat] for seat in ("gate", "standby", "owner", "shadow")}
            inside, outside = (", ".join(net.site.addresses[name] for name in names)
                               for names in (cut_off, net.site.addresses.keys() - cut_off))
            world.run(
                "nft -f -", stdin=f"""table ip partition {{ chain arrivals {{ type filter hook input priority 0;
                ip saddr {{ {inside} }} ip daddr {{ {outside} }} drop;
                ip saddr {{ {outside} }} ip daddr {{ {inside} }} drop; }}; }}"""
            )
            eventually(
                lambda: {node["name"] for node in net.site.json("nodes")["nodes"] if node["state"] != "up"} == cut_off)

        bank.config |= {"internet": "none", "public_prefixes": []}
        net.site.perch("apply -f -", stdin=json.dumps({"customers": [bank.config]}))
        florist = net.add("florist", PUBLIC, internet="default", public_prefixes=[PUBLIC])
        at_florist = Sink(florist.router.machine, PUBLIC)
        print(net.site.perch("apply --wait -f - 2>&1", stdin=json.dumps({"customers": [florist.config]}), check=False))
        time.sleep(15)
        if partitioned and not florist.router.established:  # to refuse it, or to hold it back, is right too
            return 0
        arrived = flows.arrivals("203.0.113", at_bank, at_florist, wait_s=2)
        print("at the bank and at the florist:", arrived)
        assert partitioned or arrived[1] == FLOWS
        return arrived[0]


def test_the_last_holder_of_a_public_prefix_gets_none_of_the_next_ones_packets(world):
    assert florists_packets_at_the_bank(world, partitioned=True) == 0


def test_control_nor_does_it_without_a_partition(world):
    assert florists_packets_at_the_bank(world, partitioned=False) == 0
