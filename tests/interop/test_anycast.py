"""Linux servers that share an address behind equal-cost paths each discover their own path MTU (RFC 7690)."""

import select
import socket
from contextlib import ExitStack, closing

import pytest
from backbone import Backbone
from hosts import FAMILIES, SOCKET_FAMILY, Host
from routers import Bird
from world import eventually

ANYCAST = {"ipv4": "172.16.0.1", "ipv6": "2001:db8:a::1"}
ROUTES = {"ipv4": "172.16.0.0/24", "ipv6": "2001:db8:a::/48"}
PORT, FLOWS, REPLY = 5001, 24, bytes(5000)


def download(client, servers, family):
    """Returns how many of the servers took part."""
    with ExitStack() as stack:
        listeners, used = {}, set()
        for server in servers:
            listener = stack.enter_context(server.machine.socket(SOCKET_FAMILY[family], socket.SOCK_STREAM))
            listener.bind((ANYCAST[family], PORT))
            listener.listen()
            listeners[listener] = server
        for flow in range(FLOWS):
            near = stack.enter_context(client.machine.socket(SOCKET_FAMILY[family], socket.SOCK_STREAM))
            near.settimeout(20)
            near.bind((client.address[family], 20000 + flow))
            near.connect((ANYCAST[family], PORT))
            (listener,), _, _ = select.select(listeners, [], [], 20)
            listeners[listener].run("ip route flush cache; ip -6 route flush cache")
            stack.enter_context(listener.accept()[0]).sendall(REPLY)
            assert stack.enter_context(near.makefile("rb")).read(len(REPLY)) == REPLY
            used.add(listener)
        return len(used)


@pytest.mark.parametrize("paths", ["circuits", "backbone"])
def test_too_big_reaches_the_server_that_sent_the_packet(world, paths):
    with closing(Backbone(world, Bird)) as backbone:
        office, first, second = (backbone.add_customer(name, advertise_connected=True, max_paths=2, static_routes=[])
                                 for name in ("office", "first", "second"))
        client = Host(backbone, office, 1)
        client.circuit["mtu"] = 1300  # the client does not know, and asks for larger segments
        homes = [first, first if paths == "circuits" else second]
        servers = [Host(backbone, home, 2 + number) for number, home in enumerate(homes)]
        for family in FAMILIES:
            for server in servers:
                server.run(f"ip address add {ANYCAST[family]} dev lo")
            for home in set(homes):
                via = [server.address[family] for server, its_home in zip(servers, homes) if its_home is home]
                home.config["static_routes"].append({"prefix": ROUTES[family], "via": via})
        backbone.start()
        for family in FAMILIES:
            eventually(lambda: all(client.reaches(server.address[family]) for server in servers))
            eventually(lambda: [len(route["next_hops"]) for route in backbone.site.json("show fib office")["fib"]
                                if route["prefix"] == ROUTES[family]] == [len(set(homes))])
        for family in FAMILIES:
            assert download(client, servers, family) == 2
            backbone.site.move("first" if paths == "circuits" else "office")
