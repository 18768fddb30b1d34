"""Two customers have jumbo circuits and Internet access. The gateway's circuit to the upstream router takes 1,500
bytes.

One customer keeps sending packets that are too long, and ignores what it is told."""

import socket
import threading
import time
from contextlib import closing

import pytest
from partitions import TARGETS, drain, start_routers, udp_at, with_borders
from hosts import Host
from routers import Route
from world import eventually

pytestmark = pytest.mark.long

FAR, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE = "192.0.2.8", 10, 3


def long_packets_from(host, address):
    udp = udp_at(host.machine, address)
    udp.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE)
    return lambda: udp.sendto(bytes(1600), (FAR, 5000))


def answers_to_the_bank(world, floods):
    with closing(with_borders(world, {"internet_targets": TARGETS})) as net:
        def add(name, number, address):
            customer = net.add_customer(name, vpn={}, internet="default", public_prefixes=[f"{address}/32"])
            host = Host(net, customer, number, mtu=4000)
            customer.config["static_routes"] = [{"prefix": f"{address}/32", "via": [host.address["ipv4"]]}]
            host.run(f"ip address add {address} dev lo")
            return host, address

        upstream = net.add_customer("north", vpn={}, internet="gateway").add_router(3356, [Route("0.0.0.0/0")])
        bank, florist = add("bank", 1, "203.0.113.1"), add("florist", 2, "198.51.100.1")
        net.apply()
        upstream.router.run(f"ip address add {FAR} dev lo")
        start_routers(net)
        eventually(lambda: all(host.reaches(FAR, f"-I {address}") for host, address in (bank, florist)))

        stop, florist_sends, bank_sends = threading.Event(), long_packets_from(*florist), long_packets_from(*bank)

        def flood():  # at most 5,000 a second
            while floods and not stop.wait(0.001):
                for _ in range(5):
                    florist_sends()

        flooder = threading.Thread(target=flood)
        with bank[0].machine.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP) as listener:
            listener.settimeout(1)
            flooder.start()
            try:
                time.sleep(2)
                for _ in range(40):
                    bank_sends()
                    time.sleep(0.1)
            finally:
                stop.set()
                flooder.join()
            print(net.site.perch("show circuits north"))
            return sum(packet[20:22] == b"\3\4" for packet in drain(listener))


def test_one_customers_long_packets_cost_another_no_path_mtu_discovery(world):
    assert answers_to_the_bank(world, floods=True) == 40


def test_control_with_no_flood(world):
    assert answers_to_the_bank(world, floods=False) == 40
