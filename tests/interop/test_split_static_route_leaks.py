"""One apply replaces a static /8 by its two halves, with the same next hop. A default route leads elsewhere."""

import threading
import time
from contextlib import closing

import pytest
from scripted_site import Network
from scripted_switch import UDP, Switch, add_station, udp

pytestmark = pytest.mark.long


def packets_at_the_wrong_exit(world, other_routes):
    with closing(Network(world)) as net:
        switch, acme = Switch(world, net.site, "switch"), net.add_customer("acme")
        sender, right, wrong = (add_station(switch, acme, number) for number in (1, 2, 3))
        others = [f"90.{n // 256}.{n % 256}.0/24" for n in range(other_routes)]

        def route(*prefixes):
            acme.config["static_routes"] = [{"prefix": each, "via": [right.ipv4]} for each in (*prefixes, *others)]
            acme.config["static_routes"].append({"prefix": "0.0.0.0/0", "via": [wrong.ipv4]})

        route("90.0.0.0/8")
        net.start()
        time.sleep(1)
        stop = threading.Event()

        def send():
            packet = udp(sender.ipv4, "90.200.0.1", 5000, 9, b"")
            while not stop.wait(0.0005):
                sender.send(sender.gateway, packet)

        threading.Thread(target=send, daemon=True).start()
        try:
            for prefixes in [("90.0.0.0/9", "90.128.0.0/9"), ("90.0.0.0/8",)] * 10:
                route(*prefixes)
                net.apply()
                time.sleep(0.1)
        finally:
            stop.set()
        assert len(right.got) > 500
        return sum(packet.protocol == UDP for packet in wrong.got)


def test_packets_take_an_exit_that_the_old_or_the_new_config_gives(world):
    assert packets_at_the_wrong_exit(world, other_routes=5000) == 0


def test_control_with_few_static_routes(world):
    assert packets_at_the_wrong_exit(world, other_routes=10) == 0
