"""A data centre has two exits. The main one announces the DHCP server's subnet, and the backup an aggregate."""

import time
from contextlib import closing

import pytest
from partitions import with_borders
from scripted_switch import Switch, add_station, udp
from test_dhcp_reply_from_the_internet import offer
from world import eventually

SERVER = "10.9.0.5"
TARGETS = {"import_targets": ["64500:1"], "export_targets": ["64500:1"], "shared_targets": []}
BRANCHES = {"with_a_partner": {"shared_targets": [{"target": "64500:1", "with": ["supplier"]}]},
            "with_a_second_target": {"export_targets": ["64500:1", "64500:2"]},
            "control_plain": {}}


@pytest.mark.parametrize("kind", BRANCHES)
def test_the_client_gets_a_reply_that_leaves_by_the_backup(world, kind):
    with closing(with_borders(world, {})) as net:
        switch = Switch(world, net.site, "switch")

        def add(name, number, vpn, *prefixes):
            customer = net.add_customer(name, tenant="bank", vpn=TARGETS | vpn, advertise_connected=True)
            station = add_station(switch, customer, number)
            customer.config["static_routes"] = [{"prefix": each, "via": [station.ipv4]} for each in prefixes]
            return station

        client = add("branch", 1, BRANCHES[kind])
        client.circuit["dhcp_relay"] = [SERVER]
        main, backup = add("main", 2, {}, "10.9.0.0/24"), add("backup", 3, {}, "10.9.0.0/16")
        net.apply()

        def arrivals(router, packet):
            client.got.clear()
            for _ in range(5):
                router.send(router.gateway, packet)
                time.sleep(0.2)
            return sum(each.ports[1] in (68, 5000) for each in client.got)

        reply, data = udp(SERVER, "10.1.1.1", 67, 67, offer("10.1.1.1")), udp(SERVER, client.ipv4, 5000, 5000, b"hi")
        eventually(lambda: arrivals(main, reply) == 5 and arrivals(backup, data) == 5)
        assert arrivals(backup, reply) == 5, net.site.perch("show circuits branch")
