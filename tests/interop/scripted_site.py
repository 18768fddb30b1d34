"""A site with borders, whose one reflector and whose customers' routers are played by scripted_router.py."""

import time

from backbone import ASN, REFLECTOR, Backbone
from scripted_router import VPNV4, VPNV6, Router, plain_update
from world import eventually

# The reflector's address for each border.
PEERS = {"a": REFLECTOR, "b": "100.64.0.2"}


def vpn(number, **more):
    return {"import_targets": [f"{ASN}:{number}"], "export_targets": [f"{ASN}:{number}"], **more}


def seconds_until(condition, at_most_s):
    began = time.monotonic()
    while not condition() and time.monotonic() < began + at_most_s:
        time.sleep(0.02)
    return time.monotonic() - began


class Network(Backbone):
    def __init__(self, world, families=(VPNV4, VPNV6), **options):
        super().__init__(world, Router, **options)
        core = self.reflector.machine
        core.run(f"ip address add {PEERS['b']}/16 dev vx100")
        self.sessions = [Router(core).start(ASN, families, address=address, hold_s=90) for address in PEERS.values()]
        self.borders = {
            "peers": [{"address": address, "border": border, "vpns": "all"} for border, address in PEERS.items()]}
        self.site_config = {"reflectors": [], "borders": self.borders}

    def add(self, name, *prefixes, **config):
        """A customer with one router, which announces the prefixes. Returns its link, which also has its `config`."""
        customer = self.add_customer(name, **config)
        link = customer.add_router(65000 + len(self.customers))
        link.config = customer.config
        for prefix in prefixes:
            link.router.offer(prefix, plain_update([prefix], [link.neighbour["asn"]], link.theirs))
        link.router.start(link.neighbour["asn"])
        return link

    def reflect(self, name, updates):
        for session in self.sessions:
            session.offer(name, updates)

    def start(self):
        self.apply()

        def is_well():
            listing = self.site.json("get customers")
            assert all(each["protected"] for each in listing["customers"] + listing["borders"])
            assert all(each.established for each in self.sessions + [link.router for link in self.links])

        eventually(is_well)

    def events(self, *kinds):
        return self.site.json(f"events --kind {','.join(kinds)}")["events"]

    def close(self):
        for router in self.sessions + [link.router for link in self.links]:
            router.close()
