"""A host sends its own sandbox 3,000 DHCP replies a second. The circuit that they are for spans 256 switches."""

import re
import threading
import time
from contextlib import closing

import pytest
from backbone import Backbone
from scripted_switch import Switch, add_station, udp
from hosts import Host
from routers import Bird
from world import eventually

pytestmark = pytest.mark.long

PER_SECOND, SECONDS = 3000, 10


def reply(by_broadcast):
    flags = b"\x80\0" if by_broadcast else b"\0\0"
    fixed = bytes([2, 1, 6, 0]) + bytes(6) + flags + bytes(4) + bytes([
        10, 1, 1, 77, 0, 0, 0, 0, 10, 1, 1, 1, 2, 0, 0, 0, 0, 77])
    return fixed.ljust(236, b"\0") + bytes([99, 130, 83, 99, 53, 1, 2, 255]).ljust(64, b"\0")


def flood(world, switches, by_broadcast=False, port=67):
    with closing(Backbone(world, Bird, io_apart=True)) as net:
        site, switch, sink = net.site, Switch(world, net.site, "switch"), world.machine("sink")
        sink.run("ip route add blackhole 198.19.0.0/16")  # stands for the circuit's other switches
        for machine in site.machines.values():
            machine.run(f"ip route add 198.19.0.0/16 via {sink.address}")
        noisy, quiet = net.add_customer("noisy", vpn={}), net.add_customer("quiet")
        server = add_station(switch, noisy, 2)
        lan = add_station(switch, noisy, 1, dhcp_relay=[server.ipv4])
        lan.circuit["switches"] += [f"198.19.0.{number}" for number in range(1, switches)]
        office = quiet.add_router(65001, session={"bfd": True}, bfd={})
        client = Host(net, quiet, 5)
        net.start()
        eventually(office.router.bfd_is_up)
        eventually(lambda: all(site.customer(name)["protected_as_site_allows"] for name in ("noisy", "quiet")))
        eventually(lambda: site.perch(f"move quiet --to {site.customer('noisy')['gate']}"))
        time.sleep(5)
        packet = udp(server.ipv4, "10.1.1.1", 67, port, reply(by_broadcast))

        def send():
            start = time.monotonic()
            for number in range(PER_SECOND * SECONDS):
                server.send(server.gateway, packet)
                if number % 10 == 0:
                    time.sleep(max(0, start + number / PER_SECOND - time.monotonic()))

        sender = threading.Thread(target=send)
        sender.start()
        output = client.run(f"ping -n -q -i 0.02 -c {50 * SECONDS} -W 2 {office.theirs['ipv4']}", check=False)
        sender.join()
        time.sleep(2)
        events = site.perch("events")
        print(output, events)
        lost = 50 * SECONDS - int(re.search(r"(\d+) received", output)[1])
        resets, silences = quiet.peer(office)["resets"], len(re.findall(r"io-. (is|fell) silent", events))
        assert (lost, resets,
                silences) == (0, 0, 0), f"{lost} pings lost, {resets} resets, {silences} silences of an I/O node"


@pytest.mark.parametrize("by_broadcast", [False, True], ids=["unicast", "broadcast"])
def test_dhcp_replies_cost_another_customer_nothing(world, by_broadcast):
    flood(world, 256, by_broadcast)


@pytest.mark.parametrize("switches, port", [(1, 67), (256, 69)], ids=["one-switch", "not-dhcp"])
def test_control_the_packets_cost_another_customer_nothing(world, switches, port):
    flood(world, switches, port=port)
