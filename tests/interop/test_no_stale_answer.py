"""Routes, filters, circuits and tenants change at random while gates move. After each change every packet must go
where the config and the routes now say, though the gate has just forwarded the same flows by the old ones."""

import json
import random
import time
from collections import Counter
from contextlib import closing
from ipaddress import ip_address, ip_network

import pytest
import speaker as bgp
from scripted_router import VPNV4, tagged, vpn_update
from scripted_site import Network, vpn
from scripted_switch import Station, Switch, add_station, udp
from world import eventually

pytestmark = pytest.mark.long

PES = ["100.64.0.9", "100.64.0.10"]
TARGETS = ["20.1.1.1", "20.1.1.130", "20.1.1.200", "20.1.2.1", "20.1.255.1", "20.2.0.1", "20.16.0.1", "21.0.0.1"]
LENGTHS = [0, 7, 8, 11, 12, 15, 16, 17, 22, 23, 24, 24, 25, 26, 32]
COPIES, PORT = 12, 9000  # one miss in four fills the gate's cache


def label_of(packet):
    return int.from_bytes(packet.payload[8:12]) >> 12


class Tenant:
    """Its first station sends. The other two, and the PEs, are next hops."""

    def __init__(self, net, switch, number):
        self.number, self.name = number, f"tenant{number}"
        self.customer = net.add_customer(self.name, vpn=vpn(number))
        self.config = self.customer.config
        self.config["identity"]["label"] = self.label = 1000 + number
        self.stations = [add_station(switch, self.customer, 10 * number + each) for each in range(3)]
        self.statics, self.learned, self.denied, self.imports = {}, {}, set(), True
        self.stations[0].circuit["acl_in"] = "edge"
        self.write()

    def write(self):
        self.config["static_routes"] = [
            {"prefix": str(prefix), "via": [hop.ipv4]} for prefix, hop in self.statics.items()]
        denials = [{"action": "deny", "destination": f"{each}/32"} for each in sorted(self.denied)]
        self.config["acls"] = [{"name": "edge", "rules": denials + [{"action": "permit"}]}]
        self.config["vpn"]["import_targets"] = [f"64500:{self.number + 100 * (not self.imports)}"]

    def route(self, target, routes):
        found = [prefix for prefix in routes if ip_address(target) in prefix]
        return routes[max(found, key=lambda prefix: prefix.prefixlen)] if found else None

    def usable_statics(self):
        return {prefix: hop.vni for prefix, hop in self.statics.items() if not hop.circuit.get("shutdown")}

    def exit_of(self, target):
        routes = (self.learned if self.imports else {}) | self.usable_statics()
        return None if target in self.denied else self.route(target, routes)

    def exit_from_backbone(self, target):
        return self.route(target, self.usable_statics()) if self.imports else None


class Game:
    def __init__(self, world, net, seed):
        self.net, self.site, self.chance, self.round, self.log = net, net.site, random.Random(seed), 0, []
        switch, core = Switch(world, net.site, "switch"), Switch(world, net.site, "core")
        gateway = net.reflector.machine  # the PEs are behind it
        gateway.run(f"bridge fdb append 00:00:00:00:00:00 dev vx100 dst {core.address}")
        self.gateway = bytes.fromhex(json.loads(gateway.run("ip -j link show vx100"))[0]["address"].replace(":", ""))
        self.pes = [Station(core, 100, [each]) for each in PES]
        self.tenants = [Tenant(net, switch, number) for number in (1, 2)]
        self.stations = list(switch.stations)
        for tenant in self.tenants:  # so that the first PE may send
            self.learn(tenant, ip_network("30.0.0.0/24"), (PES[0], 99))
        net.start()

    def prefix(self):
        return ip_network((self.chance.choice(TARGETS), self.chance.choice(LENGTHS)), strict=False)

    def learn(self, tenant, prefix, hop):
        tenant.learned[prefix] = hop
        self.net.reflect((tenant.number, prefix),
                         vpn_update([str(prefix)], tenant.number, [tenant.number], hop[0], [hop[1]]))

    def announce(self, tenant):
        self.learn(tenant, self.prefix(), (self.chance.choice(PES), self.chance.randrange(100, 900)))

    def withdraw(self, tenant):
        for prefix in self.chance.sample(list(tenant.learned)[1:], min(2, len(tenant.learned) - 1)):
            del tenant.learned[prefix]
            unreach = bgp.attribute(bgp.MP_UNREACH, VPNV4 + tagged(str(prefix), tenant.number))
            self.net.reflect((tenant.number, prefix), bgp.update(unreach))

    def add_static(self, tenant):
        tenant.statics[self.prefix()] = self.chance.choice(tenant.stations[1:])

    def remove_static(self, tenant):
        for prefix in self.chance.sample(list(tenant.statics), min(2, len(tenant.statics))):
            del tenant.statics[prefix]

    def filter(self, tenant):
        tenant.denied = set(self.chance.sample(TARGETS, self.chance.randrange(3)))

    def revoke(self, tenant):
        tenant.imports = not tenant.imports

    def shut_circuit(self, tenant):
        circuit = tenant.stations[2].circuit
        circuit["shutdown"] = not circuit.get("shutdown")

    def trade_circuits(self, _):
        """Each tenant's second circuit goes to the other."""
        sold = [tenant.stations[1] for tenant in self.tenants]
        for tenant, station in zip(self.tenants, sold):
            tenant.config["circuits"].remove(station.circuit)
            tenant.statics = {prefix: hop for prefix, hop in tenant.statics.items() if hop is not station}
            tenant.write()
        self.net.apply()
        for tenant, station in zip(self.tenants, reversed(sold)):
            tenant.config["circuits"].append(station.circuit)
            tenant.stations[1] = station

    def move_gate(self, tenant):
        self.site.move(tenant.name, "gate")
        time.sleep(3.2)  # till then the new gate takes no short way

    def move_owner(self, tenant):
        self.site.move(tenant.name)

    def change(self):
        tenant = self.chance.choice(self.tenants)
        deed = self.chance.choice(
            [self.announce, self.withdraw, self.add_static, self.remove_static] * 4
            + [self.announce, self.add_static] * 2
            + [self.filter, self.revoke, self.shut_circuit, self.trade_circuits, self.move_gate, self.move_owner])
        self.log.append((deed.__name__, tenant.name))
        deed(tenant)
        tenant.write()
        self.net.apply()
        if deed in (self.announce, self.withdraw, self.revoke):
            eventually(lambda: self.has_learned(tenant))

    def has_learned(self, tenant):
        """By a route that is sent after the others, and that the gate has once a packet takes it."""
        if not tenant.imports:
            return True
        label = self.chance.randrange(1000, 1 << 19)
        self.learn(tenant, ip_network("30.0.0.0/24"), (PES[0], label))
        time.sleep(0.3)
        sender = tenant.stations[0]
        sender.send(sender.gateway, udp(sender.ipv4, "30.0.0.1", 1, 1, b""))
        time.sleep(0.05)
        return any(each.ports[1] == 6635 and label_of(each) == label for each in self.pes[0].got)

    def send(self):
        """Returns where the packets should arrive."""
        self.round, wanted = self.round + 1, Counter()
        for _ in range(COPIES):
            for tenant in self.tenants:
                sender = tenant.stations[0]
                other = next(each for each in self.tenants if each is not tenant).stations[0]
                for target in TARGETS:
                    def packet(kind):
                        return udp(sender.ipv4, target, 1, PORT, f"{self.round} {tenant.name} {kind} {target}".encode())

                    def tunnelled(kind, label):
                        entry = (label << 12 | 0x140).to_bytes(4)
                        return udp(PES[0], tenant.customer.address, 50000, 6635, entry + packet(kind))

                    sender.send(sender.gateway, packet("own"))
                    self.pes[0].send(self.gateway, tunnelled("far", tenant.label))
                    wanted[f"{self.round} {tenant.name} own {target}", tenant.exit_of(target)] += 1
                    wanted[f"{self.round} {tenant.name} far {target}", tenant.exit_from_backbone(target)] += 1
                other.send(sender.gateway, packet("by-another-circuit"))
                self.pes[0].send(self.gateway, tunnelled("by-another-label", 2003 - tenant.label))
            time.sleep(0.004)
        return Counter({key: count for key, count in wanted.items() if key[1] is not None})

    def arrivals(self):
        got = Counter((each.payload[8:].decode(), station.vni)
                      for station in self.stations for each in list(station.got) if each.ports[1] == PORT)
        for address, pe in zip(PES, self.pes):
            got += Counter((each.payload[40:].decode(), (address, label_of(each))) for each in list(pe.got)
                           if each.ports[1] == 6635 and each.payload[34:36] == PORT.to_bytes(2))
        return got

    def check(self):
        for station in self.stations + self.pes:
            station.got.clear()
        wanted, deadline = self.send(), time.monotonic() + 3
        while wanted - self.arrivals() and time.monotonic() < deadline:
            time.sleep(0.02)
        time.sleep(0.03)
        got = self.arrivals()
        assert (dict(got - wanted), dict(wanted - got)) == ({}, {}), self.log[-5:]


@pytest.mark.parametrize("fast_path", ["udp", "auto"])
def test_each_packet_goes_by_the_latest_change(world, fast_path):
    with closing(Network(world, fast_path=fast_path)) as net:
        game = Game(world, net, seed=1)
        for tenant in game.tenants:
            eventually(lambda: game.has_learned(tenant), 15)
        for _ in range(150):
            game.change()
            game.check()
        assert not net.site.crashed()
