"""Two strangers share different targets with a service. One pings the service's sandbox from the other's address."""

import socket
from contextlib import closing

from backbone import Backbone
from partitions import drain
from hosts import Host
from routers import Bird
from world import eventually

BANKS, FLORISTS = "64500:11", "64500:12"
TEXT = b"from the florist"


def packets_at_the_bank(world, forges):
    with closing(Backbone(world, Bird)) as net:
        def add(name, number, imported, exported):
            vpn = {"import_targets": imported, "export_targets": exported}
            return Host(net, net.add_customer(name, advertise_connected=True, vpn=vpn), number)

        server = add("service", 1, [BANKS, FLORISTS], [BANKS, FLORISTS])
        bank, florist = add("bank", 2, [BANKS], [BANKS]), add("florist", 3, [FLORISTS], [FLORISTS])
        net.start()
        eventually(lambda: bank.reaches(server.ours["ipv4"]) and florist.reaches(server.ours["ipv4"]))
        assert not florist.reaches(bank.address["ipv4"], "-W 1")

        source = (bank if forges else florist).address["ipv4"]
        with bank.machine.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP) as listener:
            listener.settimeout(1)
            florist.run(f"""ip address add {source} dev lo
                ping -n -c 10 -i 0.1 -W 1 -p {TEXT.hex()} -I {source} {server.ours["ipv4"]}""", check=False)
            return sum(TEXT in packet for packet in drain(listener))


def test_a_strangers_bytes_do_not_arrive_by_way_of_the_services_sandbox(world):
    assert packets_at_the_bank(world, forges=True) == 0


def test_control_from_its_own_address(world):
    assert packets_at_the_bank(world, forges=False) == 0
