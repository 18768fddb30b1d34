"""Two sites share a reflector, and fra has the Internet gateway. The reflector dies, so fra keeps ams's routes for a
while.

Meanwhile a customer of ams is deleted, and a stranger gets its address, with whatever label the site hands out."""

import time
from contextlib import closing

from backbone import REFLECTOR
from border_network import BORDERS, FLOWS, INTERNET, Flows, Network, Sink
from world import eventually

BANKS, FLORISTS = "203.0.113.0/24", "198.51.100.0/24"


def banks_packets_at_the_florist(world, customers_in_between):
    with closing(Network(world, ("ams", "fra"))) as net:
        for borders in net.borders.values():
            borders |= {"internet_targets": INTERNET, "peers": [{"address": REFLECTOR}]}
        upstream = net.add("north", "0.0.0.0/0", site="fra", internet="gateway", vpn={"external": True})
        net.apply()
        net.start_bird(*BORDERS["fra"])

        def label_of(name):
            return next(each for each in net.site.json("get config")["customers"]
                        if each["name"] == name)["identity"]["label"]

        def add_bystander(name):
            net.site.apply({"customers": [{"name": name}]})
            return label_of(name)

        if add_bystander("first") % 2 == 0:  # so that the bank gets an even label, as every other customer does
            add_bystander("second")
        bank = net.add("bank", BANKS, internet="default", public_prefixes=[BANKS])
        net.apply("ams")
        flows, at_bank = Flows(upstream.router.machine, "8.8.8.8"), Sink(bank.router.machine, BANKS)
        eventually(lambda: flows.arrivals("203.0.113", at_bank) == [FLOWS])
        # Its router is the hub of its VPN, and announces a default route.
        florist = net.add("florist", FLORISTS, "0.0.0.0/0", internet="default", public_prefixes=[FLORISTS])
        at_florist = Sink(florist.router.machine, BANKS)
        labels = [label_of("bank")]

        net.reflector.kill()
        net.site.perch("delete customer bank")
        net.customers.remove(bank.customer)
        for number in range(customers_in_between):
            add_bystander(f"between{number}")
        florist.config["identity"]["address"] = bank.customer.address
        eventually(lambda: net.apply("ams"))
        eventually(lambda: florist.router.established)
        time.sleep(5)
        leaked = sum(flows.arrivals("203.0.113", at_florist)[0] for _ in range(5))
        print(f"labels {labels + [label_of('florist')]}: {leaked} of {5 * FLOWS} packets reach the florist")
        return leaked


def test_the_next_customer_at_an_address_gets_none_of_the_last_ones_packets(world):
    assert banks_packets_at_the_florist(world, customers_in_between=0) == 0


def test_control_nor_does_one_whose_label_is_further_away(world):
    assert banks_packets_at_the_florist(world, customers_in_between=1) == 0
