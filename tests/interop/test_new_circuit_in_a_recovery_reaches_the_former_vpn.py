"""One revision takes a customer out of its VPN and gives it a new circuit, while it is recovering from a restart."""

import copy
import json
import socket
import threading
import time
from contextlib import closing, suppress

import pytest
from border_network import PORT, Network, Sink, vpn
from recoveries import add_absent_neighbour, add_router, own_hosts, restart, rows
from world import World, eventually

pytestmark = pytest.mark.long

SHOP, TURNS = "10.2.0.0/16", 10


@pytest.mark.known_bug("QR5", "packets from the new circuit reach the former VPN", sometimes=True)
@pytest.mark.parametrize("is_recovering", [True, False], ids=["in_a_recovery", "control_after_it"])
def test_the_new_circuit_cannot_send_into_the_former_vpn(world: World, is_recovering: bool) -> None:
    with closing(Network(world, hosts=4)) as net:
        bank, shop = net.add("bank", tenant="chain", vpn=vpn(1)), net.add("shop", SHOP, tenant="chain", vpn=vpn(1))
        bank.announce("10.1.0.0/16")  # so that the shop knows its PE
        if is_recovering:
            add_absent_neighbour(bank)  # which is awaited for 75 s
        before = copy.deepcopy(net.document("ams"))
        new = add_router(net, bank)
        bank.config["vpn"] = vpn(2)
        after = net.document("ams")
        net.site.apply(before)
        eventually(lambda: SHOP in bank.router.prefixes())
        hosts, lost_at = own_hosts(net.site, "bank"), time.monotonic()
        restart(net.site, hosts)
        eventually(lambda: bool(bank.router.events("announce", since=lost_at)))

        machine, mac = new.router.machine, net.site.customer("bank")["config"]["identity"]["mac"]
        device = machine.run(f"ip route get {new.ours['ipv4']}").split()[2]
        machine.run(f"ip neighbour replace {new.ours['ipv4']} lladdr {mac} dev {device}")
        sink, out = Sink(shop.router.machine, SHOP), machine.socket(socket.AF_INET, socket.SOCK_DGRAM)
        stop = threading.Event()

        def send() -> None:
            while not stop.wait(0.0002):
                with suppress(OSError):
                    out.sendto(b"payload", ("10.2.0.1", PORT))

        threading.Thread(target=send, daemon=True).start()
        leaked = []
        for _ in range(TURNS):  # neither revision lets that circuit reach the shop
            for document in before, after:
                net.site.perch("apply -f -", stdin=json.dumps(document))
                time.sleep(0.7)
            leaked.append(sink.take())
        stop.set()
        print("seen: packets that reached the shop in each turn:", leaked)
        assert rows(net.site)["bank"]["state"] == ("recovering" if is_recovering else "serving")
        assert not any(leaked), "packets from the new circuit reach the former VPN"
