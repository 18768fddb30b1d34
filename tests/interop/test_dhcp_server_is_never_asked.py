"""A circuit has two DHCPv6 servers. One is behind a BGP router whose session runs over IPv4."""

import time
from contextlib import closing, suppress
from socket import AF_INET6, SOCK_DGRAM

from backbone import Backbone
from scripted_switch import Switch, add_station, udp
from routers import Bird, Route
from world import eventually

FAR_SERVER = "2001:db8:9::5"


def count_requests(world, with_near_server):
    with closing(Backbone(world, Bird)) as net:
        site, acme = net.site, net.add_customer("acme")
        switch = Switch(world, site, "switch")
        client, near_server = add_station(switch, acme, 1), add_station(switch, acme, 2)
        client.circuit["dhcp_relay"] = [FAR_SERVER] + [near_server.ipv6] * with_near_server
        office = acme.add_router(65001, [Route("2001:db8:9::/64")])
        office.router.run(f"ip address add {FAR_SERVER}/128 dev lo")
        net.start()
        eventually(lambda: "2001:db8:9::/64" in site.perch("show routes acme"))
        with office.router.machine.socket(AF_INET6, SOCK_DGRAM) as far_server:
            far_server.bind((FAR_SERVER, 547))
            far_server.settimeout(1)
            for number in range(20):
                solicit = bytes([1, 0, 0, number])
                client.send(bytes.fromhex("333300010002"), udp("fe80::2", "ff02::1:2", 546, 547, solicit, ttl=1))
                time.sleep(0.5)
            requests = 0
            with suppress(TimeoutError):
                while far_server.recv(2000):
                    requests += 1
        print("the near server got", sum(each.ports[1] == 547 for each in near_server.got))
        print(site.perch("show neighbours acme"))
        return requests


def test_each_request_goes_to_every_server(world):
    assert count_requests(world, with_near_server=True) >= 19


def test_control_each_request_goes_to_the_only_server(world):
    assert count_requests(world, with_near_server=False) >= 19
