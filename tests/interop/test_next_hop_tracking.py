"""Packets leave a customer's router that has died, however its routes were learned, and return when it lives."""

import select
import socket
import time
from contextlib import closing

import pytest
from backbone import ASN, Backbone, with_subnets
from hosts import FAMILIES, SOCKET_FAMILY, Host
from routers import Bird, Frr, Route
from world import eventually

OFFICE = {"ipv4": "172.24.0.0/24", "ipv6": "fd24::/64"}
SERVER = {"ipv4": "172.24.0.1", "ipv6": "fd24::1"}
FLOWS = 32


def listen_as_server(machine):
    machine.run(f"ip address add {SERVER['ipv4']}/32 dev lo; ip address add {SERVER['ipv6']}/128 dev lo nodad")
    sockets = {}
    for family in FAMILIES:
        sockets[family] = machine.socket(SOCKET_FAMILY[family], socket.SOCK_DGRAM)
        sockets[family].bind((SERVER[family], 9000))
    return sockets


def receivers(client, servers):
    """The names of the servers that share the flows of each family. None of the flows may be lost."""
    names = {}
    for family in FAMILIES:
        payload = str(time.monotonic_ns()).encode()
        for _ in range(FLOWS):
            with client.udp(family) as sender:
                sender.sendto(payload, (SERVER[family], 9000))
        listening = {sockets[family]: name for name, sockets in servers.items()}
        arrivals = []
        while len(arrivals) < FLOWS:
            ready = select.select(listening, [], [], 0.5)[0]
            assert ready, f"{FLOWS - len(arrivals)} {family} flows are lost"
            arrivals += [listening[each] for each in ready if each.recv(100) == payload]
        names[family] = set(arrivals)
    return names


def expect_receivers(client, servers, *names):
    eventually(lambda: receivers(client, servers) == dict.fromkeys(FAMILIES, set(names)))


def test_a_static_route_uses_only_its_live_next_hops(world):
    with closing(Backbone(world, Bird)) as backbone:
        acme = backbone.add_customer("acme")
        first, second, client = (Host(backbone, acme, number) for number in (1, 2, 3))
        acme.config["static_routes"] = [
            {"prefix": OFFICE[family], "via": [first.address[family], second.address[family]]} for family in FAMILIES]
        servers = {"first": listen_as_server(first.machine), "second": listen_as_server(second.machine)}
        backbone.start()
        expect_receivers(client, servers, "first", "second")
        with first.machine.cut_off():
            expect_receivers(client, servers, "second")
            backbone.site.move("acme")
            assert receivers(client, servers) == dict.fromkeys(FAMILIES, {"second"})
        expect_receivers(client, servers, "first", "second")


THIRD_PARTY = {"ipv4": "10.0.1.9", "ipv6": "fd00:1::9"}


class RouteServer(Bird):
    def customer_config(self):
        config = super().customer_config()
        for family, address in THIRD_PARTY.items():
            config = config.replace(f"{family} {{ import all;", f"{family} {{ next hop address {address}; import all;")
        return config


def test_another_pe_serves_while_a_third_party_next_hop_is_dead(world):
    with closing(Backbone(world, Bird)) as backbone:
        near, far = backbone.add_customer("near"), backbone.add_customer("far")
        link = near.add_router(65001, [Route(prefix) for prefix in OFFICE.values()], daemon=RouteServer)
        backup = far.add_router(65001, [Route(prefix, (65001,)) for prefix in OFFICE.values()])
        third = world.machine("third")
        third.attach(link.vni, with_subnets(THIRD_PARTY), backbone.site.io_addresses)
        near.config["circuits"][0]["switches"].append(third.address)
        client = Host(backbone, near, 1)
        servers = {"third": listen_as_server(third), "backup": listen_as_server(backup.router.machine)}
        backbone.start()
        expect_receivers(client, servers, "third")
        with third.cut_off():
            expect_receivers(client, servers, "backup")
            backbone.site.move("near")
        expect_receivers(client, servers, "third")
        backbone.assert_no_reset()


class FrrWithOwnBfd(Frr):
    """Its BFD session is configured in bfdd, and so outlives bgpd."""

    def _bfd_config(self):
        path = super()._bfd_config()
        self.run(f"printf ' exit\\n peer 10.0.1.1\\n' >>{path}")
        return path

    def customer_config(self):
        return "".join(line for line in super().customer_config().splitlines(True) if " bfd" not in line)


@pytest.mark.parametrize("backup_at", ["near", "far"])
def test_the_backup_takes_over_when_bfd_fails_during_a_graceful_restart(world, backup_at):
    """A reboot: bgpd ends first, with no NOTIFICATION, and then the machine goes dark."""
    with closing(Backbone(world, Bird)) as backbone:
        customers = {name: backbone.add_customer(name, advertise_connected=True) for name in ("near", "far")}
        near, prefix = customers["near"], OFFICE["ipv4"]
        primary = near.add_router(65001, [Route(prefix)], daemon=FrrWithOwnBfd, families=["ipv4"],
                                  session={"bfd": True, "restart_s": 120}, bfd={})
        backup = customers[backup_at].add_router(65001, [Route(prefix, (65001, 65001))])
        client = near.add_router(65002)
        for link in (primary, backup):
            link.router.run(f"ip address add {SERVER['ipv4']}/32 dev lo")
        backbone.start()
        backbone.site.move("near")
        eventually(lambda: primary.router.bfd_is_up() and client.router.route(prefix).as_path == (ASN, 65001))

        _, bgpd, _ = primary.router.processes
        bgpd.kill()
        eventually(lambda: near.peer(primary)["stale"] > 0)
        assert client.router.route(prefix).as_path == (ASN, 65001)
        with primary.router.machine.cut_off():
            eventually(lambda: client.reaches(SERVER["ipv4"]), within_s=15)
